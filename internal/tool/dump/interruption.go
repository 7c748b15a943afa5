package dump

import "context"

// interruptibleStream is a reader or a writer whose calls return when ctx ends, even if a pipe has stalled. The
// blocked call of transfer then keeps its buffer, which the caller must not use again.
type interruptibleStream struct {
	ctx      context.Context
	transfer func([]byte) (int, error)
}

func (s interruptibleStream) Read(buffer []byte) (int, error)  { return s.runTransfer(buffer) }
func (s interruptibleStream) Write(buffer []byte) (int, error) { return s.runTransfer(buffer) }

func (s interruptibleStream) runTransfer(buffer []byte) (int, error) {
	var size int
	var err error
	done := make(chan struct{})
	if s.ctx.Err() == nil {
		go func() {
			defer close(done)
			size, err = s.transfer(buffer)
		}()
	}
	select {
	case <-done:
		return size, err
	case <-s.ctx.Done():
		return 0, context.Cause(s.ctx)
	}
}
