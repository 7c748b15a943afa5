package certificate

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseNewCredentials(t *testing.T) *Credentials {
	authority, err := NewAuthority(time.Hour)
	require.NoError(t, err)
	bundle, err := authority.Issue(Identity{Role: RoleAdmin}, time.Hour)
	require.NoError(t, err)
	credentials, err := bundle.Parse()
	require.NoError(t, err)
	return credentials
}

func TestOnlyVerifiedChainsAreCached(t *testing.T) {
	own, foreign := parseNewCredentials(t), parseNewCredentials(t)
	for range 2 {
		_, err := own.VerifyChain([]*x509.Certificate{foreign.KeyPair.Leaf})
		require.ErrorContains(t, err, "unknown authority")
	}
	// Parse has verified the own chain. Without authorities, only the cache can accept it.
	own.Authorities = x509.NewCertPool()
	identity, err := own.VerifyChain([]*x509.Certificate{own.KeyPair.Leaf})
	require.NoError(t, err)
	require.Equal(t, RoleAdmin, identity.Role)
}

func TestCachedChainIsValidOnlyWhileAllItsCertificatesAre(t *testing.T) {
	var cache chainCache
	leaf := &x509.Certificate{NotBefore: time.Unix(10, 0), NotAfter: time.Unix(40, 0)}
	authority := &x509.Certificate{NotBefore: time.Unix(20, 0), NotAfter: time.Unix(30, 0)}
	cache.addChain(chainDigest{}, []*x509.Certificate{leaf, authority})
	for second, expected := range map[int64]bool{19: false, 20: true, 30: true, 31: false} {
		require.Equal(t, expected, cache.isValid(chainDigest{}, time.Unix(second, 0)), "second %d", second)
	}
	for index := range 2 * maxCachedChains {
		cache.addChain(chainDigest{byte(index), byte(index >> 8)}, []*x509.Certificate{leaf})
		require.LessOrEqual(t, len(cache.periods), maxCachedChains)
	}
}
