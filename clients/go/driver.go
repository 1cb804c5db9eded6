package quorumline

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/routing"
)

// driver runs the router: it feeds it calls, responses and the time, and carries out what it decides.
type driver struct {
	ctx        context.Context // Ends when the client is closed.
	began      time.Time       // The router's times count from here.
	woken      chan struct{}
	history    history
	losses     losses
	quicWished []chan struct{}
	roused     []chan struct{} // For each link, when its replica is not resting.
	hurried    []chan struct{} // For each link, when it is to dial beside whatever it is waiting for.
	renewed    []chan struct{} // For each link, when it is to shake hands with new credentials.

	mu        sync.Mutex
	router    *routing.Router
	addresses []string
	roster    roster
	view      view
	troubles  []string    // Why each address has no connection.
	refusedAt []time.Time // Since when each address has refused the session at every attempt to connect.
	position  uint64      // The highest in any pulse.
	quicUntil []time.Time // Until when a connection over QUIC to each replica is wanted.
}

// view is what the driver shows the rest of the client. It changes seldom.
type view struct {
	cluster           uint64 // 0 until a replica has been heard. Replicas of any other are refused from then on.
	served            bool   // Some replica has said that it can commit, or can forward to one that can.
	isRefused         bool   // No address serves, and most refuse the session.
	isRefusedAnywhere bool   // Likewise, but one address that refuses is enough.
	favourite         int
	connections       []*connection // Replaced, never changed. Nil where there is none.
	quics             []*connection // The same, for the second connections, which carry only the log.
	// Replaced, never changed. The view is outdated only when a replica begins or ceases to fail or to be behind.
	prospects []routing.Prospect
	outdated  chan struct{}
}

func newDriver(ctx context.Context, addresses []string, session Session) *driver {
	d := &driver{
		ctx:       ctx,
		addresses: addresses,
		began:     time.Now(),
		woken:     make(chan struct{}, 1),
		history:   history{highest: session.Mark},
		view:      view{cluster: session.Cluster, connections: make([]*connection, len(addresses)), outdated: make(chan struct{})},
		troubles:  slices.Repeat([]string{"no answer yet"}, len(addresses)),
	}
	d.view.quics, d.view.prospects = make([]*connection, len(addresses)), make([]routing.Prospect, len(addresses))
	d.quicUntil, d.refusedAt = make([]time.Time, len(addresses)), make([]time.Time, len(addresses))
	for range addresses {
		d.quicWished = append(d.quicWished, make(chan struct{}, 1))
		d.roused = append(d.roused, make(chan struct{}, 1))
		d.renewed = append(d.renewed, make(chan struct{}, 1))
		d.hurried = append(d.hurried, make(chan struct{}, 1))
	}
	d.router = routing.New(len(addresses), d)
	return d
}

// run ticks once for each burst of inputs, so that calls made together share a message.
func (d *driver) run() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-d.woken:
		case <-timer.C:
		case <-d.ctx.Done():
			d.input(func(time.Duration) { d.router.HandleClose() })
			return
		}
		d.mu.Lock()
		next := d.router.Tick(time.Since(d.began))
		d.showRoutes()
		d.showRefusal()
		d.mu.Unlock()
		timer.Reset(next - time.Since(d.began))
	}
}

func (d *driver) showRoutes() {
	isNews := d.router.Favourite() != d.view.favourite
	prospects := make([]routing.Prospect, len(d.addresses))
	for replica, before := range d.view.prospects {
		if !d.router.IsResting(replica) {
			wake(d.roused[replica])
		}
		prospects[replica] = d.router.Prospect(replica)
		isNews = isNews || before.IsFailing != prospects[replica].IsFailing || before.IsBehind != prospects[replica].IsBehind
	}
	if d.view.favourite, d.view.prospects = d.router.Favourite(), prospects; isNews {
		d.announce()
	}
}

func (d *driver) isFavouriteServing() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.router.Prospect(d.router.Favourite()).IsFailing
}

// untilWanted waits while a replica rests. It reports false if the context ends first.
func (d *driver) untilWanted(ctx context.Context, replica int) bool {
	for ctx.Err() == nil {
		d.mu.Lock()
		isResting := d.router.IsResting(replica)
		d.mu.Unlock()
		if !isResting {
			return true
		}
		select {
		case <-d.roused[replica]:
		case <-ctx.Done():
		}
	}
	return false
}

func (d *driver) wishForQUIC(replica int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quicUntil[replica] = time.Now().Add(limits.HeavyMemory)
	wake(d.quicWished[replica])
}

func (d *driver) wantsQUIC(replica int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.quicUntil[replica])
}

// handleQUIC says that the second connection beside tcp has opened, or with nil that it has broken.
func (d *driver) handleQUIC(replica int, tcp, quic *connection) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.view.connections[replica] == tcp {
		d.view.quics = slices.Clone(d.view.quics)
		d.view.quics[replica] = quic
		d.announce()
	}
}

// input runs a function that uses the router, and has a tick follow.
func (d *driver) input(handle func(now time.Duration)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	handle(time.Since(d.began))
	wake(d.woken)
}

func (d *driver) handleOrder(order routing.Order) (id routing.CallID) {
	d.input(func(now time.Duration) {
		if id = d.router.HandleOrder(now, order); d.ctx.Err() != nil {
			d.router.HandleCancel(id)
		}
	})
	return id
}

func (d *driver) handleConnected(replica int, c *connection, roundTrip time.Duration, pulse *pb.Pulse) (err error) {
	d.input(func(now time.Duration) {
		if ours := d.view.cluster; ours != 0 && ours != pulse.Cluster {
			err = fmt.Errorf("%w %016x, and this session to %016x", errOtherCluster, pulse.Cluster, ours)
			return
		}
		d.view.cluster, d.refusedAt[replica] = pulse.Cluster, time.Time{}
		d.note(pulse)
		d.show(replica, c)
		d.noteMembers(c.members)
		d.losses.handleGaps(c.lost)
		d.router.HandleConnected(now, replica, roundTrip, pulse)
	})
	return err
}

func (d *driver) handleResponse(replica int, response *pb.PipelineResponse) {
	d.input(func(now time.Duration) {
		if c := d.view.connections[replica]; c != nil {
			d.note(response.Pulse)
			d.noteMembers(response.Members)
			d.router.HandleResponse(now, replica, response)
			// The handshake's round trip is rough, so this waits for the answer to the first probe.
			if c.token != 0 && !d.router.Prospect(replica).IsLocal() {
				_ = c.shortcut.Open(c.token) // Without it, calls stay on TCP.
			}
			c.token = 0
		}
	})
}

func (d *driver) handleDisconnected(replica int, reason error) {
	d.input(func(time.Duration) {
		d.troubles[replica] = reason.Error()
		d.noteFailure(replica, reason)
		if d.view.connections[replica] != nil {
			d.router.HandleDisconnected(replica)
			d.show(replica, nil)
		}
	})
}

// Send and HangUp are the router's network, so they run under the lock.
func (d *driver) Send(replica int, message *pb.PipelineRequest) {
	message.Mark, message.IsLocal = d.history.mark().message(), d.router.Prospect(replica).IsLocal()
	if !message.IsLocal && len(message.Calls) > 0 {
		d.view.connections[replica].shortcut.Hurry()
	}
	d.view.connections[replica].send(message)
}

func (d *driver) HangUp(replica int) {
	d.view.connections[replica].hangUp(errSilent)
	d.show(replica, nil)
}

func (d *driver) note(pulse *pb.Pulse) {
	d.position = max(d.position, pulse.GetPosition())
	if (pulse.GetServing() || pulse.GetOnlyForwards()) && !d.view.served {
		d.view.served = true
		d.announce()
	}
}

func (d *driver) show(replica int, c *connection) {
	d.view.connections, d.view.quics = slices.Clone(d.view.connections), slices.Clone(d.view.quics)
	d.view.connections[replica], d.view.quics[replica] = c, nil
	d.announce()
}

func (d *driver) announce() {
	close(d.view.outdated)
	d.view.outdated = make(chan struct{})
}

// look returns the view, and the highest position in any pulse.
func (d *driver) look() (view, uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.view, d.position
}

// trouble is our best account of why nothing is being answered.
func (d *driver) trouble() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	parts := []string{"no replica could be reached"}
	for replica, c := range d.view.connections {
		if c == nil {
			parts = append(parts, d.addresses[replica]+": "+d.troubles[replica])
		} else {
			parts[0] = "no answer in time; a majority of replicas may be down or cut off"
		}
	}
	return strings.Join(parts, "; ")
}

func wake(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
