package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// notificationsPerTimeout leaves most of WatchdogSec for a delay of the process.
const notificationsPerTimeout = 6

// startWatchdog notifies systemd until ctx ends, if the unit has WatchdogSec. The kernel of a frozen process
// keeps its connections open, and client-go stays on them for 14 s. Killing the process resets them.
func startWatchdog(ctx context.Context) error {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return fmt.Errorf("systemd's watchdog: %w", err)
	}
	go func() {
		for timeout > 0 && clock.Sleep(ctx, timeout/notificationsPerTimeout) == nil {
			if _, err := daemon.SdNotify(false, daemon.SdNotifyWatchdog); err != nil {
				slog.Warn("cannot notify systemd's watchdog", "error", err)
			}
		}
	}()
	return nil
}
