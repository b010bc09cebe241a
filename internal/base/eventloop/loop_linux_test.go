package eventloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// startLoop returns a function that connects over loopback to a new task.
func startLoop(t *testing.T) (connect func(task func(*Socket)) *net.TCPConn) {
	return startPacedLoop(t, nil)
}

func startPacedLoop(t *testing.T, pacer Pacer) (connect func(task func(*Socket)) *net.TCPConn) {
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	poller, pollerErr := NewPoller()
	if err := errors.Join(listenErr, pollerErr); err != nil {
		t.Fatal(err)
	}
	loop := Start(poller, pacer)
	t.Cleanup(func() {
		if err := errors.Join(listener.Close(), loop.Close()); err != nil {
			t.Error(err)
		}
	})
	return func(task func(*Socket)) *net.TCPConn {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		accepted, err := listener.Accept()
		if err == nil {
			err = loop.Add(accepted, task)
		}
		if err != nil {
			t.Fatal(err)
		}
		return client.(*net.TCPConn)
	}
}

// echoInput returns the error that ends the input or the output. It calls onStall before it waits for the peer to read.
func echoInput(socket *Socket, onStall func()) error {
	writable := wakeup.New()
	socket.OnWritable = jobFunc(writable.Notify)
	for buffer := make([]byte, MaxWriteSize); ; {
		count, err := socket.Read(buffer)
		if err != nil {
			return err
		}
		_, err = socket.Write(buffer[:count])
		for isFlushed := false; err == nil && !isFlushed; {
			if isFlushed, err = socket.Flush(); !isFlushed {
				socket.Detach()
				onStall()
				<-writable
			}
		}
		if err != nil {
			return err
		}
	}
}

func TestConcurrentStreamsArriveWhole(t *testing.T) {
	connect := startLoop(t)
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, size := range []int{0, 1, MaxWriteSize - 1, MaxWriteSize, MaxWriteSize + 1, 16 << 20} {
		sent := make([]byte, size)
		rand.Read(sent)
		client := connect(func(socket *Socket) { _ = echoInput(socket, func() {}) })
		clients.Go(func() {
			_, _ = client.Write(sent) // The reader notices a failure.
			_ = client.CloseWrite()
		})
		clients.Go(func() {
			if received, err := io.ReadAll(client); err != nil || !bytes.Equal(received, sent) {
				t.Errorf("received_size=%d with error=%v, expected the %d bytes sent", len(received), err, size)
			}
		})
	}
}

func TestNoRequestMissesItsEvent(t *testing.T) {
	connect := startLoop(t)
	var clients sync.WaitGroup
	defer clients.Wait()
	for range 2 * loopBatchLength {
		client := connect(func(socket *Socket) { _ = echoInput(socket, func() {}) })
		clients.Go(func() {
			for index := range byte(100) {
				message := []byte{index}
				_, _ = client.Write(message) // The read notices a failure.
				if _, err := client.Read(message); err != nil || message[0] != index {
					t.Errorf("reply=%d with error=%v, expected %d", message[0], err, index)
				}
			}
		})
	}
}

func TestCloseEndsWaitForPeerThatDoesNotRead(t *testing.T) {
	result := make(chan error, 1)
	client := startLoop(t)(func(socket *Socket) { result <- echoInput(socket, func() { go socket.Close() }) })
	_, _ = io.Copy(client, rand.Reader) // It fails once the task has returned.
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("the task ended with error=%v, expected %v", err, net.ErrClosed)
	}
}

func TestBlockedTasksLeaveLoopFree(t *testing.T) {
	connect, pool := startLoop(t), NewPool(PoolOptions{MinWorkerCount: 1, MaxWorkerCount: 1})
	for range runtime.GOMAXPROCS(0) + 1 {
		connect(func(socket *Socket) { socket.Detach(); <-socket.InputContext().Done() })
		connect(func(socket *Socket) { socket.MoveTo(pool); <-socket.InputContext().Done() })
	}
	client := connect(func(socket *Socket) { _, _ = socket.Write([]byte("served")) })
	if received, err := io.ReadAll(client); string(received) != "served" {
		t.Errorf("received=%q with error=%v", received, err)
	}
}

func TestResetDiscardsUnreadInput(t *testing.T) {
	results := make(chan error)
	client := startLoop(t)(func(socket *Socket) {
		socket.Detach()
		<-socket.InputContext().Done()
		_, err := socket.Read(make([]byte, 1))
		results <- err
	})
	_, err := client.Write([]byte("abandoned"))
	if err := errors.Join(err, client.SetLinger(0), client.Close()); err != nil {
		t.Error(err)
	}
	if err := <-results; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("err=%v, expected ECONNRESET", err)
	}
}

type pacerFunc func(isBehind bool) time.Duration

func (endPoll pacerFunc) EndPoll(isBehind bool) time.Duration { return endPoll(isBehind) }

func TestPacedLoopTicksWithAndWithoutInput(t *testing.T) {
	for _, interval := range []time.Duration{time.Nanosecond, 200 * time.Microsecond} {
		t.Run(interval.String(), func(t *testing.T) {
			ticked := wakeup.New()
			connect := startPacedLoop(t, pacerFunc(func(bool) time.Duration { ticked.Notify(); return interval }))
			client := connect(func(socket *Socket) { _ = echoInput(socket, func() {}) })
			for index := range byte(50) {
				echoed := make([]byte, 1)
				_, writeErr := client.Write([]byte{index})
				if _, err := client.Read(echoed); errors.Join(writeErr, err) != nil || echoed[0] != index {
					t.Fatalf("echoed=%v with error=%v, expected %d", echoed, errors.Join(writeErr, err), index)
				}
				for range 3 {
					<-ticked
				}
			}
		})
	}
}
