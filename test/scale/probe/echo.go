package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	echoInterval = 100 * time.Millisecond
	// A datagram is its kind, the index of its destination in the sender's peers (2 bytes) and its send time (8 bytes).
	echoSize    = 11
	echoRequest = 0
	echoReply   = 1
)

// echoEndpoint measures the round trip between the recorders of two machines with datagrams, beside the load.
// It includes the network and the wake-up of both processes, and no rangefs code.
type echoEndpoint struct {
	conn          *net.UDPConn
	peerAddresses []string
	epoch         time.Time

	mutex      sync.Mutex
	roundTrips map[string][]int64
}

// startEcho answers on address, and sends to random elements of peerAddresses, until ctx ends.
func startEcho(ctx context.Context, address string, peerAddresses []string) (*echoEndpoint, error) {
	peers := make([]*net.UDPAddr, len(peerAddresses))
	for index, peerAddress := range peerAddresses {
		var err error
		if peers[index], err = net.ResolveUDPAddr("udp", peerAddress); err != nil {
			return nil, fmt.Errorf("resolve %q of --peers: %w", peerAddress, err)
		}
	}
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	e := &echoEndpoint{conn: conn.(*net.UDPConn), peerAddresses: peerAddresses, epoch: time.Now(), roundTrips: map[string][]int64{}}
	go e.receiveDatagrams()
	go func() {
		for len(peers) > 0 && ctx.Err() == nil {
			index := rand.IntN(len(peers))
			request := binary.BigEndian.AppendUint16([]byte{echoRequest}, uint16(index))
			// A lost datagram has no sample; the count of TCP retransmissions shows losses.
			_, _ = e.conn.WriteToUDP(binary.BigEndian.AppendUint64(request, uint64(time.Since(e.epoch))), peers[index])
			time.Sleep(echoInterval)
		}
	}()
	return e, nil
}

func (e *echoEndpoint) receiveDatagrams() {
	datagram := make([]byte, echoSize)
	for {
		size, sender, err := e.conn.ReadFromUDPAddrPort(datagram)
		if err != nil {
			return
		}
		switch index := int(binary.BigEndian.Uint16(datagram[1:])); {
		case size != echoSize:
		case datagram[0] == echoRequest:
			datagram[0] = echoReply
			_, _ = e.conn.WriteToUDPAddrPort(datagram, sender)
		case index < len(e.peerAddresses):
			roundTrip := time.Since(e.epoch) - time.Duration(binary.BigEndian.Uint64(datagram[3:]))
			e.mutex.Lock()
			e.roundTrips[e.peerAddresses[index]] = append(e.roundTrips[e.peerAddresses[index]], roundTrip.Microseconds())
			e.mutex.Unlock()
		}
	}
}

// takeRoundTrips returns the samples since the previous call.
func (e *echoEndpoint) takeRoundTrips() map[string][]int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	taken := e.roundTrips
	e.roundTrips = map[string][]int64{}
	return taken
}
