// Package bucket stores objects in a bucket of S3, or of a compatible server.
package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

// Scheme starts the URL of a bucket.
const Scheme = "s3://"

const (
	// maxIdleConnections covers the parallel uploads, reads and deletions of a mount.
	maxIdleConnections = 256
	// maxPrefixLength leaves room for a store's keys in the 1,024 bytes that S3 allows.
	maxPrefixLength = 800
	// putIDKey names the metadata by which a put recognizes the object of its own earlier attempt.
	putIDKey = "rangefs-put-id"
	// probeKey is the empty object of CheckExclusiveCreation.
	probeKey = "write-probe"
)

var errForeignReply = errors.New("a reply with a successful status is not from S3; a proxy may be serving a page of its own")

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{1,254}$`)

// Bucket is an [object.Store] whose keys follow one prefix of a bucket. Its server must be strongly consistent, and
// must support If-None-Match.
type Bucket struct {
	*connection
	name string
	// prefix is empty, or ends in a slash.
	prefix string
}

// ParseURL splits s3://BUCKET/PREFIX. The prefix is optional, and is returned without a final slash.
func ParseURL(url string) (name, prefix string, _ error) {
	scheme, path, _ := strings.Cut(url, "://")
	name, prefix, _ = strings.Cut(strings.TrimRight(path, "/"), "/")
	switch {
	case !strings.EqualFold(scheme+"://", Scheme):
		return "", "", fmt.Errorf("data directory %q is neither a path nor %sBUCKET/PREFIX", url, Scheme)
	case !namePattern.MatchString(name):
		return "", "", fmt.Errorf("data directory %q has no valid bucket name: expected %sBUCKET/PREFIX, with the server in AWS_ENDPOINT_URL", url, Scheme)
	case prefix != "" && (!fs.ValidPath(prefix) || prefix == ".") || len(prefix) > maxPrefixLength:
		return "", "", fmt.Errorf(`the prefix of data directory %q must be at most %d bytes of UTF-8, without "//", "." or ".."`, url, maxPrefixLength)
	}
	return name, prefix, nil
}

// Open returns the store at s3://BUCKET/PREFIX, and sends no request to it. The endpoint, the region and the credentials
// come from the environment and the configuration files of the AWS SDK. The caller must call Close.
func Open(ctx context.Context, url string) (*Bucket, error) {
	name, prefix, err := ParseURL(url)
	if err != nil {
		return nil, err
	}
	settings, err := loadSettings(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration for %s: %s", url, err.Error()) // ENOENT must not pass for an absent object.
	}
	// This transport has the certificates of AWS_CA_BUNDLE.
	c := &connection{transport: settings.HTTPClient.(*awshttp.BuildableClient).GetTransport(), timeouts: defaultTimeouts}
	c.transport.MaxIdleConns, c.transport.MaxIdleConnsPerHost, c.transport.DisableCompression = maxIdleConnections, maxIdleConnections, true
	// HTTP/2 would put all requests on one connection, and keep that after a timeout.
	c.transport.Protocols, c.transport.TLSNextProto, c.transport.TLSClientConfig.NextProtos = new(http.Protocols), nil, nil
	c.transport.Protocols.SetHTTP1(true)
	c.credentials.provider.Store(&settings.Credentials)
	c.client = s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Credentials = &c.credentials
		options.HTTPClient = &http.Client{Transport: c.transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
		options.Retryer, options.RetryMaxAttempts = aws.NopRetryer{}, 0
		// Objects have their own checksums, and many servers refuse those of the SDK.
		options.RequestChecksumCalculation, options.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
		if options.BaseEndpoint != nil {
			options.UsePathStyle, options.Region = true, cmp.Or(options.Region, "us-east-1")
		}
	})
	if c.client.Options().Region == "" {
		return nil, fmt.Errorf("%s needs the environment variable AWS_REGION, or AWS_ENDPOINT_URL for a server other than Amazon's", url)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("%s needs credentials, such as the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: %s", url, err.Error())
	}
	return (&Bucket{connection: c, name: name}).WithPrefix(prefix), nil
}

// WithPrefix returns the store of the keys below path. It shares the connections of b.
func (b *Bucket) WithPrefix(path string) *Bucket {
	return &Bucket{b.connection, b.name, strings.TrimPrefix(b.prefix+path+"/", "/")}
}

// Close closes the idle connections. The store stays usable.
func (b *Bucket) Close() error {
	b.transport.CloseIdleConnections()
	return nil
}

func (b *Bucket) formatURL(key string) string { return Scheme + b.name + "/" + b.prefix + key }

// PutObject implements [object.Store]. It does not repeat an attempt with an unknown outcome for a key below
// [object.Prefix], since that caller can choose another key.
func (b *Bucket) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	data, putID, mayExist := newBody(parts), rand.Text(), false
	defer data.detach()
	return b.sendRequest(ctx, "put", b.formatURL(key), int(data.length), func(ctx context.Context) error {
		output, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: new(b.prefix + key), Body: io.NewSectionReader(data, 0, data.length), IfNoneMatch: new("*"), Metadata: map[string]string{putIDKey: putID},
		})
		if err == nil && !isPutReply(output) {
			if isOwn, _ := b.hasOwnObject(ctx, key, putID, data.length); !isOwn {
				err = errForeignReply
			}
		}
		switch {
		case getStatus(err) == http.StatusPreconditionFailed && mayExist:
			if isOwn, headError := b.hasOwnObject(ctx, key, putID, data.length); headError != nil || isOwn {
				return headError
			}
		case hasUnknownOutcome(err) && strings.HasPrefix(key, object.Prefix):
			return finalError{err}
		}
		mayExist = true // A gateway can answer 503 after its server has stored the object.
		return err
	})
}

// isPutReply reports whether a successful reply has the form of S3's: an ETag and no body. A static page can have an ETag too.
func isPutReply(output *s3.PutObjectOutput) bool {
	response, isHTTP := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	return isHTTP && aws.ToString(output.ETag) != "" && response.ContentLength == 0
}

// hasOwnObject reports whether key has the whole object of the put with putID.
func (b *Bucket) hasOwnObject(ctx context.Context, key, putID string, length int64) (bool, error) {
	stored, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err == nil && stored.ETag == nil && stored.Metadata[putIDKey] == "" {
		err = errForeignReply
	}
	return err == nil && stored.Metadata[putIDKey] == putID && aws.ToInt64(stored.ContentLength) == length, err
}

// CheckExclusiveCreation fails if the server lets a put replace an object, or refuses puts.
func (b *Bucket) CheckExclusiveCreation(ctx context.Context) error {
	for range 2 {
		if err := b.PutObject(ctx, probeKey); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the server of %s ignores the header If-None-Match, so two writers could replace each other's objects; use one that supports conditional writes", b.formatURL(""))
}

// ReadObject implements [object.Store].
func (b *Bucket) ReadObject(ctx context.Context, key string, offset int64, buffer []byte) (count int, _ error) {
	err := b.sendRequest(ctx, "read", b.formatURL(key), 0, func(ctx context.Context) error {
		count = 0
		byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(max(len(buffer), 1))-1)
		output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key), Range: &byteRange})
		if getStatus(err) == http.StatusRequestedRangeNotSatisfiable {
			return nil
		} else if err != nil {
			return err
		}
		defer output.Body.Close()
		if output.ContentRange == nil && output.ETag == nil {
			return errForeignReply
		}
		if offset > 0 && !strings.HasPrefix(aws.ToString(output.ContentRange), fmt.Sprintf("bytes %d-", offset)) {
			return finalError{fmt.Errorf("the server has answered a request for %s with the range %q", byteRange, aws.ToString(output.ContentRange))}
		}
		// io.ReadFull would give a short object the error of a broken connection.
		for count < len(buffer) && err == nil {
			var readCount int
			readCount, err = output.Body.Read(buffer[count:])
			count += readCount
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// DeleteObject implements [object.Store].
func (b *Bucket) DeleteObject(ctx context.Context, key string) error {
	err := b.sendRequest(ctx, "delete", b.formatURL(key), 0, func(ctx context.Context) error {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// listPages ends after the first error.
func (b *Bucket) listPages(ctx context.Context, input s3.ListObjectsV2Input) iter.Seq2[*s3.ListObjectsV2Output, error] {
	return func(yield func(*s3.ListObjectsV2Output, error) bool) {
		url := b.formatURL(aws.ToString(input.Prefix))
		input.Bucket, input.Prefix = &b.name, new(b.prefix+aws.ToString(input.Prefix))
		for {
			var page *s3.ListObjectsV2Output
			err := b.sendRequest(ctx, "list", url, 0, func(ctx context.Context) (err error) {
				// Every listing of S3 has this field, so an empty reply of another server does not pass for an empty bucket.
				if page, err = b.client.ListObjectsV2(ctx, &input); err == nil && (page.IsTruncated == nil || *page.IsTruncated && page.NextContinuationToken == nil) {
					return finalError{errors.New("the reply is no listing of ListObjectsV2")}
				}
				return err
			})
			if !yield(page, err) || err != nil || !*page.IsTruncated {
				return
			}
			input.ContinuationToken = page.NextContinuationToken
		}
	}
}

// ListObjects implements [object.Store], for any prefix. It ends after the first error.
func (b *Bucket) ListObjects(ctx context.Context, prefix string) iter.Seq2[object.Info, error] {
	return func(yield func(object.Info, error) bool) {
		for page, err := range b.listPages(ctx, s3.ListObjectsV2Input{Prefix: &prefix}) {
			if err != nil {
				yield(object.Info{}, err)
				return
			}
			for _, stored := range page.Contents {
				info := object.Info{Key: strings.TrimPrefix(aws.ToString(stored.Key), b.prefix), Size: aws.ToInt64(stored.Size), ModifyTime: aws.ToTime(stored.LastModified)}
				// Some tools store a key with a final slash for each directory.
				if !strings.HasSuffix(aws.ToString(stored.Key), "/") && !yield(info, nil) {
					return
				}
			}
		}
	}
}

// ListNames returns the distinct first components of the keys.
func (b *Bucket) ListNames(ctx context.Context) (names []string, _ error) {
	for page, err := range b.listPages(ctx, s3.ListObjectsV2Input{Delimiter: new("/")}) {
		if err != nil {
			return nil, err
		}
		for _, common := range page.CommonPrefixes {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(common.Prefix), b.prefix), "/"))
		}
		for _, stored := range page.Contents {
			if name := strings.TrimPrefix(aws.ToString(stored.Key), b.prefix); name != "" {
				names = append(names, name)
			}
		}
	}
	return names, nil
}
