package object

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Step is a point in a call of a [Memory] store at which a test can block the call or make it fail.
type Step string

// The values of [Step].
const (
	// StepCreate precedes the creation of an object, StepSync follows it, and StepReply follows the sync.
	StepCreate Step = "create"
	StepSync   Step = "sync"
	StepReply  Step = "reply"
	StepRead   Step = "read"
	StepDelete Step = "delete"
	StepList   Step = "list"
)

// Memory is a [Store] for tests, which can lose power and inject errors.
type Memory struct {
	mutex   sync.Mutex
	objects map[string]*memoryObject
	fault   func(Step, string) error
}

type memoryObject struct {
	data             []byte
	modifyTime       time.Time
	isSynced, isTorn bool
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: map[string]*memoryObject{}} }

// SetFault makes each step call fault, and fail with its result unless that is nil. fault may block, and may call the store.
func (m *Memory) SetFault(fault func(step Step, key string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

func (m *Memory) runStep(ctx context.Context, step Step, key string) error {
	m.mutex.Lock()
	fault := m.fault
	m.mutex.Unlock()
	if err := ctx.Err(); err != nil || fault == nil {
		return err
	}
	return fault(step, key)
}

// LosePower deletes or shortens each object that has not been synced. Its put fails.
func (m *Memory) LosePower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, stored := range m.objects {
		if !stored.isSynced {
			if stored.data, stored.isTorn = stored.data[:len(stored.data)/2], true; rand.N(2) == 0 {
				delete(m.objects, key)
			}
		}
	}
}

// Len returns the count of objects.
func (m *Memory) Len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.objects)
}

// PutObject implements [Store].
func (m *Memory) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if err := m.runStep(ctx, StepCreate, key); err != nil {
		return err
	}
	stored := &memoryObject{data: bytes.Join(parts, nil), modifyTime: time.Now()}
	m.mutex.Lock()
	_, exists := m.objects[key]
	if !exists {
		m.objects[key] = stored
	}
	m.mutex.Unlock()
	if exists {
		return &fs.PathError{Op: "create", Path: key, Err: syscall.EEXIST}
	}
	if err := m.runStep(ctx, StepSync, key); err != nil {
		return err
	}
	m.mutex.Lock()
	isTorn := stored.isTorn
	stored.isSynced = true
	m.mutex.Unlock()
	if isTorn {
		return fmt.Errorf("the store lost power before it synced %s: %w", key, syscall.EIO)
	}
	return m.runStep(ctx, StepReply, key)
}

// ReadObject implements [Store].
func (m *Memory) ReadObject(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if err := m.runStep(ctx, StepRead, key); err != nil {
		return 0, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.objects[key]
	if stored == nil {
		return 0, &fs.PathError{Op: "open", Path: key, Err: syscall.ENOENT}
	}
	count := copy(buffer, stored.data[min(offset, int64(len(stored.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// DeleteObject implements [Store].
func (m *Memory) DeleteObject(ctx context.Context, key string) error {
	if err := m.runStep(ctx, StepDelete, key); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, key)
	return nil
}

// ListObjects implements [Store].
func (m *Memory) ListObjects(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := m.runStep(ctx, StepList, prefix); err != nil {
			yield(Info{}, err)
			return
		}
		var infos []Info
		m.mutex.Lock()
		for key, stored := range m.objects {
			if strings.HasPrefix(key, prefix) {
				infos = append(infos, Info{Key: key, Size: int64(len(stored.data)), ModifyTime: stored.modifyTime})
			}
		}
		m.mutex.Unlock()
		for _, info := range infos {
			if !yield(info, nil) {
				return
			}
		}
	}
}
