package torn

// A replica advertises its relay's address and listens on another. A packet for it is passed on from the
// sender's relay, so the replicas only ever see advertised addresses and have no way around.

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"quorumline/audit/relay"
)

// climate is what is always there, beside 10 to 60 ms each way.
var climate = relay.Climate{Buffer: 200 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.005, Repeats: 0.005}

// weather gives the faults of the link from one replica to another, by their names.
type weather func(from, to string) relay.Link

type site struct {
	name   string
	listen netip.AddrPort
	front  *net.UDPConn
}

// A network without sites, such as that of a restored cluster, runs no relay.
type network struct {
	*relay.Network
	mu      sync.RWMutex
	sites   []site
	weather weather
}

func startRelay() *relay.Network {
	conditions := &relay.Conditions{Climate: climate}
	for to := range relay.Sites {
		random := newRandom(uint64(to))
		for from := range relay.Sites {
			conditions.Distance[from][to] = time.Duration(10+random.IntN(50)) * time.Millisecond
		}
	}
	return relay.New(context.Background(), conditions, &conditions.Late)
}

// add returns the address to advertise for a replica that listens at the given one.
func (n *network) add(name, listen string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.Network == nil {
		n.Network = startRelay()
	}
	address := netip.MustParseAddrPort(listen)
	front := n.Listen(netip.AddrPortFrom(address.Addr(), 0))
	to := len(n.sites)
	n.sites = append(n.sites, site{name, address, front})
	n.apply()
	go relay.Receive(front, func(d relay.Datagram) {
		n.mu.RLock()
		defer n.mu.RUnlock()
		if from := slices.IndexFunc(n.sites, func(s site) bool { return s.listen == d.Source }); from >= 0 {
			n.Send(from, to, d, n.sites[from].front, address)
		}
	})
	return front.LocalAddr().String()
}

// set replaces the weather, also for replicas that come later. Nil leaves only the climate.
func (n *network) set(w weather) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.weather = w
	n.apply()
}

func (n *network) apply() {
	for i, from := range n.sites {
		for j, to := range n.sites {
			var link relay.Link
			if n.weather != nil {
				link = n.weather(from.name, to.name)
			}
			n.Set([]int{i}, []int{j}, func(l *relay.Link) { *l = link })
		}
	}
}
