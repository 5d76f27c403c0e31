package operations

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
)

// systemd's watchdog runs from the start of the process, so it must not kill an adapter that waits for the store.
func TestAdapterNotifiesWatchdogWhileItWaitsForStore(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	silentNode, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silentNode.Close()) }()

	adapter := exec.CommandContext(t.Context(), launchertest.Binary, "adapter", "--listen", "127.0.0.1:0", "--status-listen", "off",
		"--pd", silentNode.Addr().String(), "--log-addresses", silentNode.Addr().String())
	adapter.Env = append(os.Environ(), "NOTIFY_SOCKET="+socketPath, "WATCHDOG_USEC=300000")
	require.NoError(t, adapter.Start())
	t.Cleanup(func() { _ = adapter.Wait() }) // It is killed when the test ends.

	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 100)
	for range 3 {
		length, _, err := socket.ReadFrom(message)
		require.NoError(t, err)
		require.Equal(t, "WATCHDOG=1", string(message[:length]))
	}
}
