package quorumline

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
	"quorumline.example/quorumline/internal/shortcut"
)

var (
	errSilent    = errors.New("it fell silent")
	errHandshake = errors.New("no answer to the handshake")
	errOvertaken = errors.New("a later handshake was answered first")
	errRenewed   = errors.New("it has new credentials")
	errWithdrawn = errors.New("an authority is no longer trusted")
	errStranded  = errors.New("another replica serves at this address")
)

// link keeps one pipeline open to one replica, except while the router lets that replica rest.
type link struct {
	driver   *driver
	replica  int
	security *security
	patience time.Duration // For a handshake.
}

// connection is one socket to one replica, and the sending half of its pipeline.
type connection struct {
	channel     *grpc.ClientConn
	credentials *identity
	hangUp      context.CancelCauseFunc
	woken       chan struct{}
	peer        string              // The address that the name led to.
	members     *pb.MemberAddresses // Of its first response.
	lost        []*pb.Gap
	isServing   atomic.Bool // By its latest pulse.
	shortcut    *shortcut.Conn
	token       uint64 // For the shortcut, until that is opened or found needless. 0 if there is none.

	mu    sync.Mutex
	queue []*pb.PipelineRequest // Bounded by the router, which hangs up on a replica that confirms nothing.
}

// opened is a connection whose pipeline has given its first pulse.
type opened struct {
	*connection
	ctx       context.Context // Ends with the connection.
	pipeline  grpc.ClientStream
	pulse     *pb.Pulse
	roundTrip time.Duration
}

// Of equally near replicas, the first to answer becomes the favourite. In a fixed order, all idle clients would keep
// the same one.
func diallingOrder(count int) []int {
	order := rand.Perm(count)
	if count <= limits.IdleConnections {
		slices.Sort(order)
	}
	return order
}

func (l *link) run(ctx context.Context) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for fresh := (*opened)(nil); ctx.Err() == nil; {
		turn, end := context.WithCancelCause(ctx)
		next := make(chan *opened, 1)
		go func() {
			next <- l.overtake(ctx, &attempts)
			end(errSilent)
		}()
		l.keepConnected(turn, fresh)
		fresh = <-next
	}
}

// keepConnected begins with the fresh connection, if there is one.
func (l *link) keepConnected(ctx context.Context, fresh *opened) {
	if fresh != nil {
		stop := context.AfterFunc(ctx, func() { fresh.hangUp(errSilent) })
		fresh.hangUp(l.carry(fresh))
		stop()
		l.driver.handleDisconnected(l.replica, context.Cause(fresh.ctx))
	}
	for failures := 0; l.driver.untilWanted(ctx, l.replica); {
		began := time.Now()
		err := l.connect(ctx, l.listen)
		l.driver.handleDisconnected(l.replica, err)
		if failures++; time.Since(began) > limits.ConnectionPatience {
			failures = 0
		}
		if err == errHandshake {
			l.patience *= 2 // The network may merely be slow, and then no fixed limit would do.
		}
		// Only a node that has no room for the connection refuses a pipeline and names a pause.
		asked := time.Duration(refusalIn(status.Convert(err)).RetryAfterMs) * time.Millisecond
		pause := max(limits.Backoff(failures), min(asked, limits.CrowdedPauseMax))
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
		}
	}
}

// connect keeps a new connection for as long as use runs.
func (l *link) connect(ctx context.Context, use func(context.Context, *connection) error) error {
	socket, err := dial(ctx, l.driver.address(l.replica))
	if err != nil {
		return err
	}
	return l.serve(ctx, socket, use)
}

// serve runs gRPC over a socket for as long as use runs, and then closes it.
func (l *link) serve(ctx context.Context, socket net.Conn, use func(context.Context, *connection) error) error {
	wrapped := shortcut.Wrap(socket)
	defer wrapped.Close()
	current := l.security.Load()
	channel, err := channelOver(wrapped, l.driver.address(l.replica), current.TransportCredentials)
	if err != nil {
		return err
	}
	defer channel.Close()
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	defer context.AfterFunc(current.trust, func() { hangUp(errWithdrawn) })()
	err = use(ctx, &connection{channel: channel, credentials: current, shortcut: wrapped, peer: socket.RemoteAddr().String(), hangUp: hangUp, woken: make(chan struct{}, 1)})
	return cmp.Or(context.Cause(ctx), err)
}

func (l *link) open(ctx context.Context, c *connection) (*opened, error) {
	if mark := l.driver.history.mark().message(); mark != nil {
		encoded, _ := proto.Marshal(mark) // It has only numbers.
		ctx = metadata.AppendToOutgoingContext(ctx, markHeader, string(encoded))
	}
	pipeline, err := openFragmented(ctx, c.channel, "/quorumline.v1.Log/Pipeline", true)
	if err != nil {
		return nil, err
	}
	began, first := time.Now(), &pb.PipelineResponse{}
	if err := receiveWhole(pipeline, first, func() {}); err != nil {
		return nil, err
	}
	if first.Pulse == nil {
		return nil, errors.New("it sent no pulse")
	}
	c.members, c.lost, c.token = first.Members, first.Lost, first.ShortcutToken
	return &opened{c, ctx, pipeline, first.Pulse, time.Since(began)}, nil
}

// tryAfresh makes short attempts beside a long one, which may have begun in an outage that has ended since.
// It ends the long one if another is answered.
func (l *link) tryAfresh(ctx context.Context, slow *connection) {
	for ticks := time.Tick(limits.ConnectionPatience); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if l.probe(ctx) != nil {
			slow.hangUp(errOvertaken)
		}
	}
}

// probe makes one short attempt to connect, and hangs up again. It returns the first pulse, or nil.
func (l *link) probe(ctx context.Context) (pulse *pb.Pulse) {
	attempt, cancel := context.WithTimeout(ctx, limits.ConnectionPatience)
	defer cancel()
	err := l.connect(attempt, func(ctx context.Context, c *connection) error {
		o, err := l.open(ctx, c)
		if err == nil {
			pulse = o.pulse
		}
		return err
	})
	if err != nil || ctx.Err() != nil {
		return nil
	}
	return pulse
}

// leaveIfStranded is for an address that is a load balancer's, or a name of several replicas. While neither this
// connection nor any other serves, it tries new ones, and ends this one once another leads to a replica that does.
func (l *link) leaveIfStranded(ctx context.Context, c *connection, cluster uint64) {
	isStranded := func() bool { return !c.isServing.Load() && !l.driver.isFavouriteServing() }
	for pause := limits.Redial; rest(ctx, pause/2+rand.N(pause)); {
		if !isStranded() {
			pause = limits.Redial
		} else if pulse := l.probe(ctx); pulse.GetServing() && pulse.Cluster == cluster && isStranded() {
			c.hangUp(errStranded)
		} else {
			pause = min(2*pause, limits.StrandedPauseMax)
		}
	}
}

func (l *link) listen(ctx context.Context, c *connection) error {
	handshake := time.AfterFunc(l.patience, func() { c.hangUp(errHandshake) })
	waiting, stopWaiting := context.WithCancel(ctx)
	if l.patience > limits.ConnectionPatience {
		go l.tryAfresh(waiting, c)
	}
	o, err := l.open(ctx, c)
	handshake.Stop()
	stopWaiting()
	if err != nil {
		return err
	}
	l.patience = limits.ConnectionPatience
	return l.carry(o)
}

// carry lets the driver use a connection until that ends.
func (l *link) carry(o *opened) error {
	ctx, c, pipeline, pulse := o.ctx, o.connection, o.pipeline, o.pulse
	if err := l.driver.handleConnected(l.replica, c, o.roundTrip, pulse); err != nil {
		return err
	}
	go c.pump(ctx, pipeline)
	go l.leaveOnceRenewed(ctx, c)
	c.isServing.Store(pulse.Serving)
	go l.leaveIfStranded(ctx, c, pulse.Cluster)
	go l.keepQUIC(ctx, c, pulse.Cluster)
	handleFragment := func() {
		l.driver.input(func(now time.Duration) { l.driver.router.HandleFragment(now, l.replica) })
	}
	for {
		response := &pb.PipelineResponse{}
		if err := receiveWhole(pipeline, response, handleFragment); err != nil {
			return err
		}
		if err := l.driver.history.admit(response.Mark); err != nil {
			return err
		}
		l.driver.losses.handleGaps(response.Lost)
		c.isServing.Store(response.Pulse.GetServing())
		l.driver.handleResponse(l.replica, response)
	}
}

func (c *connection) send(message *pb.PipelineRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, message)
	wake(c.woken)
}

func (c *connection) pump(ctx context.Context, pipeline grpc.ClientStream) {
	for {
		select {
		case <-c.woken:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		queue := c.queue
		c.queue = nil
		c.mu.Unlock()
		for _, message := range queue {
			if pipeline.SendMsg(message) != nil {
				return // The receiving half learns why.
			}
		}
	}
}

// channelOver gives gRPC this one socket, so that it cannot reconnect behind our back.
func channelOver(socket net.Conn, address string, security credentials.TransportCredentials) (*grpc.ClientConn, error) {
	unused := make(chan net.Conn, 1)
	unused <- socket
	close(unused)
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if socket, ok := <-unused; ok {
				return socket, nil
			}
			return nil, net.ErrClosed
		}),
		grpc.WithTransportCredentials(security),
		grpc.WithInitialWindowSize(limits.StreamWindowBytes),
		grpc.WithInitialConnWindowSize(limits.ConnectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(limits.MessageBytesMax)))
}

// dial never cuts its first attempt short, for a slow network. Fresh ones run beside it, because after a long
// outage the kernel's back-off would leave it waiting for a minute.
func dial(ctx context.Context, address string) (net.Conn, error) {
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	attempt := func(timeout time.Duration) {
		socket, err := dialAny(ctx, address, timeout)
		if err != nil && timeout > 0 {
			return
		}
		select {
		case results <- result{socket, err}:
		case <-ctx.Done():
			if err == nil {
				socket.Close()
			}
		}
	}
	for timeout := time.Duration(0); ; timeout = limits.Redial {
		go attempt(timeout)
		select {
		case first := <-results:
			return first.socket, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(limits.Redial):
		}
	}
}

// dialAny tries a name's addresses in random order. In a fixed one, a first address that is silent or cannot commit
// would hide the others. A timeout of 0 is none.
func dialAny(ctx context.Context, address string, timeout time.Duration) (socket net.Conn, err error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	host, port, _ := net.SplitHostPort(address) // New has checked it.
	found, err := net.DefaultResolver.LookupHost(ctx, host)
	for _, index := range rand.Perm(len(found)) {
		if socket, err = new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(found[index], port)); err == nil {
			break
		}
	}
	return socket, err
}
