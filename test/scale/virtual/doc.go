// Package virtual measures large clusters of the real daemons in virtual time, where the counts of requests and of
// sequential round trips do not depend on the machine. Its flags scale the runs; see docs/testing.md.
package virtual
