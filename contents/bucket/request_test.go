package bucket

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

// openFakeBucket returns a bucket whose requests go to handler, and a function that replaces the token in its credentials file.
func openFakeBucket(t *testing.T, handler http.HandlerFunc) (_ *Bucket, setToken func(string)) {
	server, path := httptest.NewServer(handler), t.TempDir()+"/credentials"
	t.Cleanup(server.Close)
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": path,
	} {
		t.Setenv(name, value)
	}
	setToken = func(token string) {
		require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\naws_session_token = "+token), 0o600))
	}
	setToken("first")
	return openBucket(t, "s3://test"), setToken
}

func acceptPut(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	writer.Header().Set("ETag", `"1"`)
}

func TestPageOfAProxyIsNoEvidence(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.PutObject(t.Context(), dataKey, []byte("data")))
	for name, page := range map[string]struct{ etag, body string }{"empty": {}, "generated": {body: "maintenance"}, "static": {`"1"`, "maintenance"}} {
		servePage := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			if _, _ = io.Copy(io.Discard, request.Body); page.etag != "" {
				writer.Header().Set("ETag", page.etag)
			}
			fmt.Fprint(writer, page.body)
		}
		f.failRequests(2, servePage)
		require.ErrorIs(t, f.PutObject(t.Context(), dataKey+name, []byte("data")), syscall.EIO, name)
		f.failRequests(2, servePage)
		require.NoError(t, f.PutObject(t.Context(), recordKey+name, []byte("record")))
		require.Equal(t, "record", readText(t, f, recordKey+name))
		if page.etag == "" {
			f.failRequests(2, servePage)
			require.Equal(t, "data", readText(t, f, dataKey))
		}
	}
	f.failRequests(1, func(_ http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(httptest.NewRecorder(), request)
	})
	require.NoError(t, f.PutObject(t.Context(), dataKey+"stored", []byte("data")), "a HEAD confirms the object of a reply without an ETag")
}

func TestRefusedCredentialsAreLoadedAgain(t *testing.T) {
	var validToken atomic.Value
	b, setToken := openFakeBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") == validToken.Load() {
			acceptPut(writer, request)
		} else {
			replyWith(400, "ExpiredToken")(writer, request, nil)
		}
	})
	validToken.Store("first")
	require.NoError(t, b.PutObject(t.Context(), dataKey, []byte("data")))
	setToken("second")
	validToken.Store("second")
	require.NoError(t, b.PutObject(t.Context(), dataKey, []byte("data")))
	validToken.Store("third")
	err := b.PutObject(t.Context(), dataKey, []byte("data"))
	require.ErrorContains(t, err, "ExpiredToken")
	require.False(t, object.IsFinal(err))
}

func TestFirstRequestAdoptsTheClockOfTheServer(t *testing.T) {
	b, _ := openFakeBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		serverTime := time.Now().Add(time.Hour)
		writer.Header().Set("Date", serverTime.UTC().Format(http.TimeFormat))
		if signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); serverTime.Sub(signedAt).Abs() < 15*time.Minute {
			acceptPut(writer, request)
		} else {
			replyWith(403, "RequestTimeTooSkewed")(writer, request, nil)
		}
	})
	require.NoError(t, b.PutObject(t.Context(), dataKey, []byte("data")))
}

func TestAttemptExpiresOnlyWithoutProgress(t *testing.T) {
	const timeout, duration = 2 * time.Second, 3 * time.Second
	for name, isUpload := range map[string]bool{"upload": true, "download": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isStalled atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(10 * time.Millisecond) {
					if isUpload {
						_, _ = io.CopyN(io.Discard, request.Body, 64<<10)
					} else {
						fmt.Fprint(writer, "x")
						_ = http.NewResponseController(writer).Flush()
					}
				}
				isStalled.Store(true)
				<-t.Context().Done()
			}))
			t.Cleanup(server.Close)
			c := &connection{transport: new(http.Transport), timeouts: timeouts{attempt: timeout}}
			err := c.runAttempt(t.Context(), 0, func(ctx context.Context) error {
				var parts net.Buffers
				for part := make([]byte, 1<<20); isUpload && len(parts) < 1024; {
					parts = append(parts, part)
				}
				request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, &parts)
				require.NoError(t, err)
				response, err := c.transport.RoundTrip(request)
				if err == nil {
					defer response.Body.Close()
					_, err = io.Copy(io.Discard, response.Body)
				}
				return err
			})
			require.ErrorIs(t, err, object.ErrStalled)
			require.True(t, isStalled.Load(), "the attempt has expired while it made progress")
		})
	}
}
