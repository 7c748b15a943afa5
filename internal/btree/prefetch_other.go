//go:build !amd64

package btree

func prefetchPage(*page) {}
