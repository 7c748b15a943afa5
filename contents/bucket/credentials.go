package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/logging"
	"golang.org/x/sync/singleflight"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// minReloadInterval bounds the rate at which a refusing server makes this process ask the source of its credentials.
const minReloadInterval = time.Second

func loadSettings(ctx context.Context) (aws.Config, error) {
	return config.LoadDefaultConfig(ctx, config.WithLogger(logging.Nop{}), config.WithHTTPClient(awshttp.NewBuildableClient()))
}

// credentialSource is an aws.CredentialsProvider that can be reloaded. The SDK reads a file only once, and renews a token
// only when it has expired by the local clock.
type credentialSource struct {
	provider atomic.Pointer[aws.CredentialsProvider]
	reloads  singleflight.Group
	// reloadedAt belongs to the running reload.
	reloadedAt time.Time
}

// Retrieve implements aws.CredentialsProvider.
func (s *credentialSource) Retrieve(ctx context.Context) (aws.Credentials, error) {
	return (*s.provider.Load()).Retrieve(ctx)
}

// reload keeps the former credentials after a failure. Concurrent calls share one reload.
func (s *credentialSource) reload(ctx context.Context) {
	result := s.reloads.DoChan("", func() (any, error) {
		if err := clock.Sleep(ctx, time.Until(s.reloadedAt.Add(minReloadInterval))); err != nil {
			return nil, err
		}
		s.reloadedAt = time.Now()
		ctx, cancel := context.WithTimeout(ctx, defaultTimeouts.attempt)
		defer cancel()
		settings, err := loadSettings(ctx)
		if err == nil {
			_, err = settings.Credentials.Retrieve(ctx)
		}
		if err == nil {
			s.provider.Store(&settings.Credentials)
		}
		return nil, err
	})
	select {
	case <-result:
	case <-ctx.Done():
	}
}
