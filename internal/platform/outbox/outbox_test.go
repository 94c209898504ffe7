package outbox

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
)

func newPipeQueue(capacity int) (*Queue[byte], io.Reader) {
	reader, writer := io.Pipe()
	return New(writer, capacity, func(items ...byte) error {
		_, err := writer.Write(items)
		return err
	}), reader
}

func TestQueueDropsOverflowAndSendsTheRestBeforeClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, reader := newPipeQueue(2)
		for index, item := range []byte("abcd") { // The first item blocks in send.
			if actual, expected := queue.Enqueue(item), index < 3; actual != expected {
				t.Errorf("Enqueue(%c): actual %t, expected %t", item, actual, expected)
			}
			synctest.Wait()
		}
		queue.CloseWhenSent()
		if actual, _ := io.ReadAll(reader); string(actual) != "abc" {
			t.Errorf("sent items: actual %q, expected abc", actual)
		}
		if queue.Enqueue('e') {
			t.Error("a closed queue accepted an item")
		}
	})
}

// In the tests below, synctest reports a deadlock unless the connection is closed.

func TestCloseInterruptsABlockedSend(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		queue, _ := newPipeQueue(1)
		queue.Enqueue('a')
		synctest.Wait()
		queue.Close()
	})
}

func TestIdleQueueClosesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, reader := newPipeQueue(1)
		queue.CloseWhenSent()
		if _, err := reader.Read(nil); !errors.Is(err, io.EOF) {
			t.Errorf("Read: actual %v, expected EOF", err)
		}
	})
}

func TestFailedSendClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		New(writer, 1, func(...byte) error { return io.ErrShortWrite }).Enqueue('a')
		if _, err := reader.Read(nil); !errors.Is(err, io.EOF) {
			t.Errorf("Read: actual %v, expected EOF", err)
		}
	})
}

func TestRelayedItemsLeaveRoomForTheOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, _ := newPipeQueue(4)
		defer queue.Close()
		for queue.EnqueueRelayed('r') {
			synctest.Wait()
		}
		if !queue.Enqueue('o') {
			t.Error("relayed items have filled the queue, expected room for the owner's")
		}
	})
}
