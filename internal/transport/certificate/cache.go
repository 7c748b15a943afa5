package certificate

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"
	"time"
)

// maxCachedChains bounds a chainCache, which is emptied at this size.
const maxCachedChains = 4096

type chainDigest [sha256.Size]byte

type validityPeriod struct{ notBefore, notAfter time.Time }

// chainCache holds the chains that one set of authorities has verified. The clients of a farm share a certificate,
// whose verification is a sixth of a listener's handshake. TLS still proves the possession of the key on every
// connection. See journal/handshake-storms.md.
type chainCache struct {
	mutex   sync.Mutex
	periods map[chainDigest]validityPeriod
}

// computeDigest needs no separator, since DER is self-delimiting.
func computeDigest(chain []*x509.Certificate) chainDigest {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	return chainDigest(hash.Sum(nil))
}

func (c *chainCache) isValid(digest chainDigest, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	period, found := c.periods[digest]
	return found && !now.Before(period.notBefore) && !now.After(period.notAfter)
}

// GetValidity returns the period in which VerifyChain accepts chain, if it has done so recently, and otherwise zero times.
func (c *Credentials) GetValidity(chain []*x509.Certificate) (notBefore, notAfter time.Time) {
	digest := computeDigest(chain)
	c.verified.mutex.Lock()
	defer c.verified.mutex.Unlock()
	period := c.verified.periods[digest]
	return period.notBefore, period.notAfter
}

// addChain records the period in which every certificate of verified, which ends with the authority, is valid.
func (c *chainCache) addChain(digest chainDigest, verified []*x509.Certificate) {
	period := validityPeriod{verified[0].NotBefore, verified[0].NotAfter}
	for _, certificate := range verified[1:] {
		if certificate.NotBefore.After(period.notBefore) {
			period.notBefore = certificate.NotBefore
		}
		if certificate.NotAfter.Before(period.notAfter) {
			period.notAfter = certificate.NotAfter
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.periods == nil || len(c.periods) >= maxCachedChains {
		c.periods = map[chainDigest]validityPeriod{}
	}
	c.periods[digest] = period
}
