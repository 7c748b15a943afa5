package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

const (
	// firstEphemeralPort is the default start of the range from which Linux assigns ports.
	firstEphemeralPort = 32768
	// portBlockSize covers a marker, and the ports of a small cluster above it.
	portBlockSize, portBlockCount = 128, 64
)

// ChooseBasePort returns the base port for a cluster that is stopped and started again. The kernel could meanwhile
// assign its own choice of ports to another test.
func ChooseBasePort(t testing.TB) (basePort int) {
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)) }
	WaitUntil(t, "a block of ports is free", func() bool {
		markerPort := firstEphemeralPort - portBlockSize*(1+rand.N(portBlockCount))
		marker, err := listen(markerPort)
		if err != nil {
			return false
		}
		t.Cleanup(func() { marker.Close() })
		basePort = markerPort + 1
		for port := basePort; port < markerPort+portBlockSize; port++ {
			listener, err := listen(port)
			if err != nil {
				return false
			}
			listener.Close()
		}
		return true
	})
	return basePort
}
