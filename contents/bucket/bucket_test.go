package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const dataKey, recordKey = object.Prefix + "data", "owners/record"

type fixture struct {
	*Bucket
	*harness.S3
}

func openBucket(t *testing.T, url string) *Bucket {
	opened, err := Open(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func startFixture(t *testing.T) fixture {
	server := harness.StartParallelS3(t)
	f := fixture{openBucket(t, server.URL), server}
	require.NoError(t, f.CheckExclusiveCreation(t.Context()))
	return f
}

// failRequests lets fault serve the next count requests, and returns the count of all requests.
func (f fixture) failRequests(count int64, fault harness.S3Interceptor) *atomic.Int64 {
	var requestCount atomic.Int64
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if requestCount.Add(1) <= count {
			fault(writer, request, server)
		} else {
			server.ServeHTTP(writer, request)
		}
	})
	return &requestCount
}

func replyWith(status int, code string) harness.S3Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
	}
}

func loseReply(_ http.ResponseWriter, request *http.Request, server http.Handler) {
	server.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

func readText(t *testing.T, store object.Store, key string) string {
	t.Helper()
	buffer := make([]byte, 100)
	count, err := store.ReadObject(t.Context(), key, 0, buffer)
	require.ErrorIs(t, err, io.EOF)
	return string(buffer[:count])
}

func listSizes(t *testing.T, store object.Store, prefix string) map[string]int64 {
	sizes := map[string]int64{}
	for info, err := range store.ListObjects(t.Context(), prefix) {
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), info.ModifyTime, time.Hour)
		sizes[info.Key] = info.Size
	}
	return sizes
}

func getListingError(ctx context.Context, store object.Store) error {
	for _, err := range store.ListObjects(ctx, object.Prefix) {
		return err
	}
	return nil
}

func TestBucketAnswersLikeTheMemoryStore(t *testing.T) {
	f, model, ctx := startFixture(t), object.NewMemory(), t.Context()
	store := f.WithPrefix("a prefix+with é%41")
	for _, stored := range []object.Store{model, store} {
		require.NoError(t, stored.PutObject(ctx, "objects/a/b/first", []byte("ab"), nil, []byte("cde")))
		require.NoError(t, stored.PutObject(ctx, "objects/empty"))
		require.NoError(t, stored.PutObject(ctx, "objects/deleted"))
		require.NoError(t, stored.PutObject(ctx, "objects2", []byte("x")))
		require.ErrorIs(t, stored.PutObject(ctx, "objects/a/b/first", []byte("x")), fs.ErrExist)
		require.NoError(t, stored.DeleteObject(ctx, "objects/deleted"))
		require.NoError(t, stored.DeleteObject(ctx, "objects/absent"))
		_, err := stored.ReadObject(ctx, "objects/deleted", 0, make([]byte, 1))
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.Equal(t, listSizes(t, model, object.Prefix), listSizes(t, store, object.Prefix))
	for _, key := range []string{"objects/a/b/first", "objects/empty"} {
		for offset := range int64(7) {
			for _, length := range []int{0, 1, 4, 9} {
				expected, actual := make([]byte, length), make([]byte, length)
				expectedCount, expectedError := model.ReadObject(ctx, key, offset, expected)
				count, err := store.ReadObject(ctx, key, offset, actual)
				require.Equal(t, []any{expectedCount, expectedError, expected}, []any{count, err, actual}, "%d bytes of %s at %d", length, key, offset)
			}
		}
	}
	names, err := store.ListNames(ctx)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"objects", "objects2"}, names)
}

func TestRangeOfALargeObjectIsRead(t *testing.T) {
	f, data := startFixture(t), make([]byte, 9<<20+5)
	_, _ = rand.Read(data)
	require.NoError(t, f.PutObject(t.Context(), dataKey, data[:100], data[100:]))
	buffer := make([]byte, 5<<20)
	_, err := f.ReadObject(t.Context(), dataKey, 3<<20, buffer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[3<<20:8<<20], buffer))
}

func TestListingFollowsItsPages(t *testing.T) {
	f := startFixture(t)
	for index := range 7 {
		require.NoError(t, f.PutObject(t.Context(), fmt.Sprintf("objects/%d/%d", index/3, index)))
	}
	requestCount := f.failRequests(100, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.URL.RawQuery += "&max-keys=2"
		harness.UseVirtualTime(writer, request, server) // The signature covers the query.
	})
	require.Len(t, listSizes(t, f, object.Prefix), 7)
	require.GreaterOrEqual(t, requestCount.Load(), int64(4))
}

func TestDeferredPutIsRepeated(t *testing.T) {
	f := startFixture(t)
	for code, status := range map[string]int{"SlowDown": 503, "ConditionalRequestConflict": 409, "TooManyRequests": 429, "RequestTimeout": 400} {
		f.failRequests(3, replyWith(status, code))
		require.NoError(t, f.PutObject(t.Context(), dataKey+code, []byte(code)))
		require.Equal(t, code, readText(t, f, dataKey+code))
		require.NoError(t, f.CheckResponses(0))
	}
}

func TestPutWithUnknownOutcomeNeedsAnotherKey(t *testing.T) {
	f := startFixture(t)
	for name, fault := range map[string]harness.S3Interceptor{"lost": loseReply, "internal": replyWith(500, "InternalError")} {
		requestCount := f.failRequests(1, fault)
		require.ErrorIs(t, f.PutObject(t.Context(), dataKey+name, []byte("data")), syscall.EIO)
		require.Equal(t, int64(1), requestCount.Load())
	}
}

func TestRepeatedRecordRecognizesOnlyItsOwnAttempt(t *testing.T) {
	f := startFixture(t)
	for _, expected := range []error{nil, fs.ErrExist} {
		f.failRequests(1, loseReply)
		require.ErrorIs(t, f.PutObject(t.Context(), recordKey, []byte("record")), expected)
		require.Equal(t, "record", readText(t, f, recordKey))
	}
}

func TestBrokenBodyIsNoShortObject(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.PutObject(t.Context(), dataKey, []byte("whole")))
	f.failRequests(2, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.Header().Set("Content-Length", "5")
		writer.Header().Set("Content-Range", "bytes 0-4/5")
		writer.WriteHeader(http.StatusPartialContent)
		fmt.Fprint(writer, "wh")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	require.Equal(t, "whole", readText(t, f, dataKey))
}

func TestStalledRequestIsRepeatedUntilItsTimeout(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.PutObject(t.Context(), dataKey, []byte("data")))
	stall := func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() }
	f.timeouts.attempt = 500 * time.Millisecond
	f.failRequests(1, stall)
	require.Equal(t, "data", readText(t, f, dataKey))
	f.timeouts.request = 0
	f.failRequests(100, stall)
	err := f.DeleteObject(t.Context(), dataKey)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	require.Error(t, f.CheckResponses(0))

	f.timeouts = defaultTimeouts
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.DeleteObject(ctx, dataKey), context.DeadlineExceeded)
}

func TestIncompatibleServersAreRefused(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	require.NoError(t, f.PutObject(ctx, dataKey, []byte("data")))
	f.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.Header.Del("If-None-Match")
		request.Header.Del("Range")
		harness.UseVirtualTime(writer, request, server)
	})
	require.ErrorContains(t, f.CheckExclusiveCreation(ctx), "ignores the header If-None-Match")
	_, err := f.ReadObject(ctx, dataKey, 1, make([]byte, 1))
	require.ErrorContains(t, err, "bytes=1-1")
	f.Intercept(func(http.ResponseWriter, *http.Request, http.Handler) {})
	require.ErrorContains(t, getListingError(ctx, f), "no listing")
	f.Intercept(replyWith(507, "InsufficientStorage"))
	require.ErrorIs(t, f.PutObject(ctx, recordKey), syscall.ENOSPC)
	f.Intercept(replyWith(404, ""))
	_, err = f.ReadObject(ctx, dataKey, 0, make([]byte, 1))
	require.ErrorIs(t, err, syscall.EIO, "the 404 of a gateway says nothing about an object")
}

func TestWrongSettingsAreNamed(t *testing.T) {
	url := harness.StartS3(t).URL
	err := getListingError(t.Context(), openBucket(t, "s3://absent/prefix"))
	require.ErrorIs(t, err, object.ErrNoRoot)
	require.ErrorContains(t, err, "NoSuchBucket")
	closed := httptest.NewServer(nil)
	closed.Close()
	for expected, variables := range map[string]map[string]string{
		"SignatureDoesNotMatch": {"AWS_SECRET_ACCESS_KEY": "wrong"},
		"connection refused":    {"AWS_ENDPOINT_URL_S3": closed.URL},
		"AWS_ACCESS_KEY_ID":     {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""},
	} {
		t.Run(expected, func(t *testing.T) {
			for name, value := range variables {
				t.Setenv(name, value)
			}
			opened, err := Open(t.Context(), url)
			if err == nil {
				_, err = opened.ReadObject(t.Context(), dataKey, 0, make([]byte, 1))
			}
			require.ErrorContains(t, err, expected)
			require.NotErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestProfileSelectsAServerWithTLS(t *testing.T) {
	url, directory := harness.StartS3(t).URL, t.TempDir()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"1"`)
		fmt.Fprint(writer, request.Proto, " ", strings.Contains(request.Header.Get("Authorization"), "/far-1/s3/"))
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	require.NoError(t, os.WriteFile(directory+"/ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(directory+"/config", []byte("[default]\nregion = far-1\nendpoint_url = "+server.URL+"\nca_bundle = "+directory+"/ca.pem\n"), 0o600))
	t.Setenv("AWS_CONFIG_FILE", directory+"/config")
	t.Setenv("AWS_ENDPOINT_URL", "")
	opened := openBucket(t, url)
	require.Equal(t, &server.URL, opened.client.Options().BaseEndpoint, "a request would leave this machine")
	require.Equal(t, "HTTP/1.1 true", readText(t, opened, dataKey))
}

func TestBodyIsTheConcatenationOfItsParts(t *testing.T) {
	data := newBody([][]byte{nil, []byte("ab"), nil, nil, []byte("c"), []byte("defg"), nil})
	require.NoError(t, iotest.TestReader(io.NewSectionReader(data, 0, data.length), []byte("abcdefg")))
	data.detach()
	_, err := data.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, fs.ErrClosed)
}

func TestParseURL(t *testing.T) {
	for url, expected := range map[string][2]string{"s3://bucket": {"bucket"}, "S3://bucket/": {"bucket"}, "s3://a.b/c/d/": {"a.b", "c/d"}} {
		name, prefix, err := ParseURL(url)
		require.NoError(t, err)
		require.Equal(t, expected, [2]string{name, prefix})
	}
	for _, url := range []string{"s3://", "s3:/bucket", "gs://bucket", "s3:///prefix", "s3://host:9000/bucket", "s3://bucket//a", "s3://bucket/../a", "s3://bucket/" + strings.Repeat("a", 801)} {
		_, _, err := ParseURL(url)
		require.Error(t, err, url)
	}
}
