package connect

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// movableBackEnd is a store whose addresses the test sets. Close leaves it open.
type movableBackEnd struct {
	kv.DB
	addresses atomic.Pointer[[]string]
}

func (b *movableBackEnd) setAddresses(addresses ...string) { b.addresses.Store(&addresses) }

func (b *movableBackEnd) GetLocation(context.Context) (string, []string, error) {
	return "instance", *b.addresses.Load(), nil
}

func (*movableBackEnd) Close() error { return nil }

func TestChangeOfStoreAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backEnd := &movableBackEnd{DB: memkv.New()}
		runNode := func(whileRunning func()) error {
			store, err := AttachForNode(t.Context(), backEnd, DefaultKeyPrefix, func(context.Context) error { return nil })
			if err != nil {
				return err
			}
			whileRunning()
			return store.Close()
		}
		backEnd.setAddresses("a:1", "b:1")
		require.NoError(t, runNode(func() {
			backEnd.setAddresses("c:1", "d:1")
			time.Sleep(2 * addressPollInterval)
		}))
		// One address in common with those that the running node recorded is enough.
		backEnd.setAddresses("d:1", "e:1")
		require.NoError(t, runNode(func() {}))

		backEnd.setAddresses("f:1")
		require.ErrorIs(t, runNode(func() {}), ErrMoved)
		located, err := AttachLocated(t.Context(), backEnd, DefaultKeyPrefix)
		require.NoError(t, err)
		require.NoError(t, located.ConfirmMove(t.Context()))
		require.NoError(t, runNode(func() {}))
	})
}

func FuzzDecodeBinding(f *testing.F) {
	f.Add([]byte("\x01" + `{"instance_id":"a","addresses":["h:1"],"key_prefix":"a2Iv"}`))
	f.Add([]byte("\x03{}"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if binding, err := decodeBinding(encoded); err == nil {
			require.Contains(t, []byte{bindingFormat, adoptedBindingFormat}, encoded[0])
			require.ErrorIs(t, binding.CheckLocation(Location{InstanceID: binding.InstanceID + "x"}), ErrRestored)
		}
	})
}
