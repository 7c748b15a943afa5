package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

const (
	// minTransferRate, in bytes per second, extends the timeout of a put: its server can be silent while it stores the bytes.
	minTransferRate = 256 << 10
	// maxRefusalCount lets a request outlast both expired credentials and a wrong clock.
	maxRefusalCount = 2
	// initialAttemptCount bounds the attempts until the server has first answered, so that a wrong endpoint fails quickly.
	initialAttemptCount = 3
)

// timeouts bound the time for which an attempt makes no progress, and the time during which a request is repeated.
type timeouts struct{ attempt, request time.Duration }

var defaultTimeouts = timeouts{attempt: 15 * time.Second, request: time.Minute}

// connection repeats requests itself. The SDK would not repeat the read of a body, and would repeat a put with an unknown outcome.
type connection struct {
	client      *s3.Client
	transport   *http.Transport
	timeouts    timeouts
	credentials credentialSource
	hasResponse atomic.Bool
	// outage is nil unless the last attempt has failed in a way that a repetition may mend.
	outage atomic.Pointer[outage]
}

type outage struct {
	startedAt time.Time
	err       error
}

// finalError is the failure of an attempt that must not be repeated.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// getStatus returns the HTTP status of a failure, or zero.
func getStatus(err error) int {
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && failure.Response != nil && failure.Response.Response != nil {
		return failure.HTTPStatusCode()
	}
	return 0
}

func getCode(err error) string {
	if failure, found := errors.AsType[smithy.APIError](err); found {
		return failure.ErrorCode()
	}
	return ""
}

// isTransient reports whether a repetition may succeed.
func isTransient(err error) bool {
	status := getStatus(err)
	return err != nil && !isFull(err) && (status < http.StatusMultipleChoices || isDeferral(err) || status >= http.StatusInternalServerError && status != http.StatusNotImplemented)
}

// isDeferral reports whether the server has not executed the request, and asks for a repetition.
func isDeferral(err error) bool {
	statuses := []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, http.StatusServiceUnavailable}
	return slices.Contains(statuses, getStatus(err)) || getCode(err) == "RequestTimeout"
}

// isRefusal reports whether the server may have refused the credentials or the time of a request. The codes differ between
// servers, and the reply to a HEAD has none.
func isRefusal(err error) bool {
	return slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}, getStatus(err)) && !isDeferral(err) && !isFull(err)
}

func hasUnknownOutcome(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isTransient(err) && !isDeferral(err) && (!isNetworkError || failure.Op != "dial")
}

func isFull(err error) bool {
	return getStatus(err) == http.StatusInsufficientStorage || slices.Contains([]string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded"}, getCode(err))
}

// convertError keeps only the text of err, so that the errno of a socket or a configuration file is never taken for that of an object.
func convertError(operationName, url string, err error) error {
	var kind error = syscall.EIO
	switch {
	case getCode(err) == "NoSuchKey":
		return &fs.PathError{Op: operationName, Path: url, Err: syscall.ENOENT}
	case getStatus(err) == http.StatusPreconditionFailed:
		return &fs.PathError{Op: operationName, Path: url, Err: syscall.EEXIST}
	case getCode(err) == "NoSuchBucket":
		kind = object.ErrNoRoot
	case isFull(err):
		kind = syscall.ENOSPC
	case getStatus(err) == http.StatusForbidden:
		kind = syscall.EACCES
	}
	text := err.Error()
	if failure, found := errors.AsType[smithy.APIError](err); found && getStatus(err) != 0 {
		text = fmt.Sprintf("HTTP status %d, %s %q", getStatus(err), failure.ErrorCode(), failure.ErrorMessage())
	} else if errors.Is(err, object.ErrStalled) {
		return fmt.Errorf("%s %s: %w: %w", operationName, url, object.ErrStalled, kind)
	} else if failure, found := errors.AsType[*smithyhttp.RequestSendError](err); found {
		text = failure.Err.Error()
	}
	return fmt.Errorf("%s %s: %s: %w", operationName, url, text, kind)
}

// sendRequest repeats attempt, which sends length bytes, until it has a final result or timeouts.request has passed.
func (c *connection) sendRequest(ctx context.Context, operationName, url string, length int, attempt func(context.Context) error) error {
	var err error
	startedAt, attemptCount, refusalCount := time.Now(), 0, 0
	isFinal := func(cause error) bool {
		if _, isFinal := errors.AsType[finalError](cause); isFinal || ctx.Err() != nil {
			return true
		}
		if isRefusal(cause) && refusalCount < maxRefusalCount {
			// The SDK has learned the server's time from the reply.
			if refusalCount++; getCode(cause) != "RequestTimeTooSkewed" {
				c.credentials.reload(ctx)
			}
			return false
		}
		return !isTransient(cause) || time.Since(startedAt) > c.timeouts.request || attemptCount >= initialAttemptCount && !c.hasResponse.Load()
	}
	cause := object.Repeat(ctx, isFinal, func(ctx context.Context) error {
		attemptCount++
		cause := c.runAttempt(ctx, length, attempt)
		if cause != nil && ctx.Err() != nil {
			return cause
		}
		if err = nil; cause != nil {
			err = convertError(operationName, url, cause)
		}
		if cause == nil || getStatus(cause) != 0 {
			c.hasResponse.Store(true)
		}
		if isTransient(cause) {
			c.outage.CompareAndSwap(nil, &outage{startedAt, err})
		} else {
			c.outage.Store(nil)
		}
		return cause
	})
	switch {
	case cause == nil || ctx.Err() == nil:
		return err
	case err != nil:
		return fmt.Errorf("%w after this failure: %s", ctx.Err(), err.Error())
	}
	return fmt.Errorf("%s %s: %w", operationName, url, ctx.Err())
}

// runAttempt fails with object.ErrStalled if attempt has ended for lack of progress.
func (c *connection) runAttempt(ctx context.Context, length int, attempt func(context.Context) error) error {
	timeout := c.timeouts.attempt
	if length > 0 {
		timeout = (timeout + time.Duration(length)*time.Second/minTransferRate) * time.Duration(object.GetTimeoutFactor(ctx))
	}
	ctx, stop := watchProgress(ctx, timeout)
	defer stop()
	err := attempt(ctx)
	if err == nil || !errors.Is(context.Cause(ctx), object.ErrStalled) {
		return err
	}
	c.transport.CloseIdleConnections() // Each of them may lead to a server that has lost power.
	if _, isFinal := errors.AsType[finalError](err); isFinal {
		return finalError{object.ErrStalled}
	}
	return object.ErrStalled
}

// CheckResponses fails if every attempt has failed for longer than duration. It sends no request.
func (c *connection) CheckResponses(duration time.Duration) error {
	if current := c.outage.Load(); current != nil && time.Since(current.startedAt) > duration {
		return current.err
	}
	return nil
}
