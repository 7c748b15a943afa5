package localcluster

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	maxPort = 65535
	// portReleaseTimeout covers the exit of the processes of a cluster that was just killed.
	portReleaseTimeout = time.Second
)

// GetDefaultManagers returns the manager addresses of a cluster that has the default base port.
func GetDefaultManagers() []string {
	addresses := make([]string, DefaultManagerCount)
	for index := range addresses {
		addresses[index] = formatAddress(DefaultBasePort + index)
	}
	return addresses
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// portReservations holds a bound socket that never listens for each port of a cluster. With
// SO_REUSEADDR a node can still listen on the port, but the kernel does not assign it to another
// socket while the node is down.
type portReservations struct {
	descriptors []int
}

// reservePort reserves port, or a free port if it is zero, and returns the port.
func (r *portReservations) reservePort(port int) (int, error) {
	if port < 0 || port > maxPort {
		return 0, fmt.Errorf("port %d is outside [1, %d]", port, maxPort)
	}
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create socket: %w", err)
	}
	r.descriptors = append(r.descriptors, descriptor)
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return 0, fmt.Errorf("set SO_REUSEADDR: %w", err)
	}
	for deadline := time.Now().Add(portReleaseTimeout); ; time.Sleep(20 * time.Millisecond) {
		err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
		if err == nil {
			break
		}
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return 0, fmt.Errorf("bind %s: %w", formatAddress(port), err)
		}
	}
	address, err := syscall.Getsockname(descriptor)
	if err != nil {
		return 0, fmt.Errorf("get socket name: %w", err)
	}
	return address.(*syscall.SockaddrInet4).Port, nil
}

func (r *portReservations) releaseAll() {
	for _, descriptor := range r.descriptors {
		syscall.Close(descriptor)
	}
	r.descriptors = nil
}
