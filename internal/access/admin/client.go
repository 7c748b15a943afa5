// Package admin is the client of the managers. It finds their leader and retries until the
// caller's context ends.
package admin

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// AttemptTimeout bounds the wait for one manager. A manager answers MANAGER_CODE_RETRY earlier.
	AttemptTimeout = 2 * time.Second
	minimumBackoff = 10 * time.Millisecond
	maximumBackoff = 250 * time.Millisecond
)

// ErrUnavailable means that the context ended before the managers gave a final answer. A change
// that was requested may still take effect.
var ErrUnavailable = errors.New("managers are unavailable")

// Error is a manager's refusal. It matches syscall.EEXIST, ENOENT, EINVAL, EACCES or ErrUnavailable.
type Error struct {
	Code    pb.ManagerCode
	Message string
}

// NewError formats an Error.
func NewError(code pb.ManagerCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the errno of the code, or ErrUnavailable.
func (e *Error) Unwrap() error {
	switch e.Code {
	case pb.ManagerCode_MANAGER_CODE_EXISTS:
		return syscall.EEXIST
	case pb.ManagerCode_MANAGER_CODE_NOT_FOUND:
		return syscall.ENOENT
	case pb.ManagerCode_MANAGER_CODE_INVALID:
		return syscall.EINVAL
	case pb.ManagerCode_MANAGER_CODE_PERMISSION_DENIED:
		return syscall.EACCES
	default:
		return ErrUnavailable
	}
}

// NewRequestID returns a random id, never 0, by which the managers recognize the attempts of one change.
func NewRequestID() uint64 { return rand.Uint64() | 1 }

// Client is safe for concurrent use. Its methods retry for as long as their context allows.
type Client struct {
	pool       *rpc.Pool
	configured []string

	mutex     sync.Mutex
	addresses []string // configured, then learned; immutable
	leader    string   // empty if unknown
	nextIndex int      // into addresses
}

// New returns a client of the managers at these addresses. It does not connect.
func New(pool *rpc.Pool, managers []string) *Client {
	managers = slices.Clone(managers)
	return &Client{pool: pool, configured: managers, addresses: managers}
}

// LearnManagers makes the client try these addresses in addition to those given to New.
func (c *Client) LearnManagers(managers []string) {
	addresses := slices.Clone(c.configured)
	for _, address := range managers {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = addresses
}

// HashAddresses returns a nonzero hash of addresses that does not depend on their order.
func HashAddresses(addresses []string) uint32 {
	return max(crc32.ChecksumIEEE([]byte(strings.Join(slices.Sorted(slices.Values(addresses)), ","))), 1)
}

// chooseAddress returns the address to try next and the count of known addresses.
func (c *Client) chooseAddress() (address string, addressCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader == "" && len(c.addresses) > 0 {
		c.leader = c.addresses[c.nextIndex%len(c.addresses)]
		c.nextIndex++
	}
	return c.leader, len(c.addresses)
}

func (c *Client) replaceLeader(failed, hint string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader != failed {
		return
	}
	if hint == failed {
		hint = ""
	}
	c.leader = hint
	if hint == "" && len(c.addresses) > 0 && c.addresses[c.nextIndex%len(c.addresses)] == failed {
		c.nextIndex++
	}
}

// CallOnce sends request to the presumed leader, and decodes the result into result unless that
// is nil. After a failure the next call goes to the hinted leader or to another manager.
func (c *Client) CallOnce(ctx context.Context, method pb.ManagerMethod, request rpc.Message, result rpc.Decodable) error {
	address, _ := c.chooseAddress()
	return c.callAddress(ctx, address, method, request, result)
}

func (c *Client) callAddress(ctx context.Context, address string, method pb.ManagerMethod, request rpc.Message, result rpc.Decodable) error {
	if address == "" {
		return NewError(pb.ManagerCode_MANAGER_CODE_INVALID, "no manager address is configured")
	}
	var reply pb.ManagerReply
	if err := c.sendAttempt(ctx, address, method, request, &reply); err != nil {
		c.replaceLeader(address, "")
		if errors.Is(err, rpc.ErrPermissionDenied) {
			return fmt.Errorf("manager %s: %w: %w", address, err, syscall.EACCES)
		}
		return fmt.Errorf("manager %s: %w", address, err)
	}
	if reply.Code == pb.ManagerCode_MANAGER_CODE_NOT_LEADER {
		c.replaceLeader(address, reply.LeaderAddress)
	}
	if reply.Code != pb.ManagerCode_MANAGER_CODE_OK {
		return &Error{Code: reply.Code, Message: reply.Message}
	}
	if result == nil {
		return nil
	}
	return result.UnmarshalVT(reply.Result)
}

// sendAttempt waits for AttemptTimeout, and again while a TLS handshake explains the silence. The other managers
// have as many clients, and each would compute another handshake.
func (c *Client) sendAttempt(ctx context.Context, address string, method pb.ManagerMethod, request rpc.Message, reply *pb.ManagerReply) error {
	if ctx.Err() != nil {
		return c.pool.Call(ctx, address, rpc.Method(method), request, reply) // It sends nothing.
	}
	call := c.pool.Start(address, rpc.Method(method), request, reply)
	for isAlive := true; isAlive; isAlive = c.pool.GetState(address).IsInHandshake() {
		if err := call.Wait(ctx, AttemptTimeout); !errors.Is(err, rpc.ErrTimeout) {
			return err
		}
	}
	expired, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	return call.Wait(expired, 0)
}

// IsRefusal reports whether err is a manager's final answer.
func IsRefusal(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && !errors.Is(refusal, ErrUnavailable)
}

// Call repeats CallOnce until there is a final answer, every address has a configuration error
// (see rpc.IsConfigurationError), or ctx ends.
func (c *Client) Call(ctx context.Context, method pb.ManagerMethod, request rpc.Message, result rpc.Decodable) error {
	var cause error
	var misconfigured []string
	backoff := minimumBackoff
	for attemptCount := 1; ; attemptCount++ {
		address, addressCount := c.chooseAddress()
		err := c.callAddress(ctx, address, method, request, result)
		if err == nil || IsRefusal(err) {
			return err
		}
		if rpc.IsConfigurationError(err) && !slices.Contains(misconfigured, address) {
			if misconfigured = append(misconfigured, address); len(misconfigured) >= addressCount {
				return err
			}
		}
		// A manager's own explanation says more than the dial error of another one.
		if cause == nil || (ctx.Err() == nil && (errors.Is(err, ErrUnavailable) || !errors.Is(cause, ErrUnavailable))) {
			cause = err
		}
		if attemptCount%(addressCount+1) == 0 {
			_ = clock.Sleep(ctx, backoff/2+rand.N(backoff/2)) // ctx is checked below
			backoff = min(2*backoff, maximumBackoff)
		}
		if ctx.Err() != nil {
			return formatUnavailable(ctx, cause)
		}
	}
}

// unavailableError matches ErrUnavailable and the error of the context.
type unavailableError struct {
	message      string
	contextError error
}

func (e *unavailableError) Error() string   { return e.message }
func (e *unavailableError) Unwrap() []error { return []error{ErrUnavailable, e.contextError} }

func formatUnavailable(ctx context.Context, cause error) error {
	message := cause.Error()
	if refusal, ok := errors.AsType[*Error](cause); !ok || refusal.Code != pb.ManagerCode_MANAGER_CODE_RETRY {
		message = ErrUnavailable.Error() + ": " + message
	}
	return &unavailableError{message: message, contextError: ctx.Err()}
}
