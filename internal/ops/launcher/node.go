package launcher

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	readyPollInterval = 25 * time.Millisecond
	statusTimeout     = 2 * time.Second
	logTailSize       = 2000
)

// NodeInfo describes a node. Running Argv restarts it.
type NodeInfo struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	Argv          []string `json:"argv"`
	StatusAddress string   `json:"status_address"`
	// DataDirectory is empty for an adapter.
	DataDirectory string `json:"data_dir,omitempty"`
	LogFile       string `json:"log_file"`
}

// Node controls one server process. Its methods are safe for concurrent use.
type Node struct {
	NodeInfo
	security transport.Security

	mutex   sync.Mutex
	current *process // nil before the first start
}

// process is one run of a node.
type process struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.current
}

func (n *Node) getInfo() NodeInfo {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.NodeInfo
}

// IsRunning reports whether the node's process exists, frozen or not.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// Start runs Argv with its output appended to LogFile. It does not wait for readiness.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.current.isRunning() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	p := &process{command: exec.Command(n.Argv[0], n.Argv[1:]...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, newProcessAttributes()
	started := make(chan error)
	go n.supervise(p, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.current, n.PID = p, p.command.Process.Pid
	return nil
}

func (n *Node) supervise(p *process, started chan<- error) {
	// The parent-death signal is tied to the thread that started the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(p.exited)
	err := p.command.Start()
	if started <- err; err != nil {
		return
	}
	_ = p.command.Wait() // the result is in ProcessState
	if !p.isExitExpected.Load() {
		slog.Warn("node exited", "name", n.Name, "status", p.command.ProcessState.String(), "log", n.LogFile)
	}
}

// sendSignal does nothing for a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) {
	if p != nil {
		_ = p.command.Process.Signal(signal)
	}
}

// Freeze suspends the node with SIGSTOP.
func (n *Node) Freeze() { n.getProcess().sendSignal(syscall.SIGSTOP) }

// Resume continues a frozen node.
func (n *Node) Resume() { n.getProcess().sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (n *Node) Kill() { n.terminate(syscall.SIGKILL) }

// Stop sends SIGTERM and waits for the exit. It kills a node that takes more than 5 s.
func (n *Node) Stop() { n.terminate(syscall.SIGTERM) }

func (n *Node) terminate(signal syscall.Signal) {
	p := n.getProcess()
	if p == nil {
		return
	}
	p.isExitExpected.Store(true)
	p.sendSignal(signal)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		slog.Warn("killing a node that did not stop", "name", n.Name, "timeout", stopTimeout)
		p.sendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// WaitUntilReady polls the node's /ready endpoint. It fails at once if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.pollReadiness(ctx, "/ready")
}

// WaitUntilServing is WaitUntilReady without the seconds for which a restarted adapter takes no regions.
func (n *Node) WaitUntilServing(ctx context.Context) error {
	return n.pollReadiness(ctx, "/ready?exclude=warm-up")
}

func (n *Node) pollReadiness(ctx context.Context, path string) error {
	p := n.getProcess()
	if p == nil {
		return fmt.Errorf("%s was never started", n.Name)
	}
	client := n.security.NewHTTPClient(statusTimeout)
	defer client.CloseIdleConnections()
	for {
		_, err := fetchStatusPage(client, n.security, n.StatusAddress, path)
		if err == nil {
			return nil
		}
		select {
		case <-p.exited:
			return fmt.Errorf("%s ended (%v); %s ends with:\n%s", n.Name, p.command.ProcessState, n.LogFile, n.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (see %s): %w: %w", n.Name, n.LogFile, err, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}

func waitUntilReady(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// ReadLogTail returns the end of LogFile, or the reason why it is unreadable.
func (n *Node) ReadLogTail() string {
	file, err := os.Open(n.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // a shorter file is read from its start
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}

// fetchStatusPage returns the body of a successful GET on a status port.
func fetchStatusPage(client *http.Client, security transport.Security, address, path string) ([]byte, error) {
	response, err := client.Get(security.URLScheme() + "://" + address + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}
