package faults

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

const (
	// subnetPrefix is reserved for tests by RFC 2544. It exists only inside the private namespace.
	subnetPrefix = "198.18.0."
	// clientIP is the address of the suite's own process, which runs the clients.
	clientIP = subnetPrefix + "1"
	// ExternalStoreIP is where a FoundationDB cluster in the suite's namespace must listen.
	ExternalStoreIP = subnetPrefix + "2"
	deviceName      = "kvbridge0"
)

// host is a network namespace with one address.
type host struct {
	ip string
	// holder keeps the namespace alive. It is nil for the suite's own namespace.
	holder *exec.Cmd
}

// network gives each node its own network namespace, joined by a bridge in the
// suite's namespace. It drops packets silently, one direction at a time.
type network struct {
	clients, externalStore *host
	// hosts is indexed by node name.
	hosts map[string]*host
	// ipByLoopbackAddress maps the launcher's addresses to the hosts that serve them.
	ipByLoopbackAddress map[string]string
	err                 error
}

// IsInPrivateNetwork reports whether the process's network namespace has only a loopback interface.
func IsInPrivateNetwork() bool {
	interfaces, err := net.Interfaces()
	return err == nil && len(interfaces) == 1
}

func newNetwork() (*network, error) {
	if !IsInPrivateNetwork() {
		return nil, errors.New("partitions need a network namespace with only a loopback interface")
	}
	n := &network{
		clients: &host{ip: clientIP}, externalStore: &host{ip: ExternalStoreIP},
		hosts: map[string]*host{}, ipByLoopbackAddress: map[string]string{},
	}
	return n, errors.Join(n.clients.configure("link add "+deviceName+" address 02:00:00:00:00:01 type bridge"), n.clients.enableDevice())
}

// enableDevice gives h its address, and lets rules of priority 1 precede local delivery.
func (h *host) enableDevice() error {
	return h.configure("link set lo up", "address add "+h.ip+"/24 dev "+deviceName, "link set "+deviceName+" up",
		"rule add priority 2 lookup local", "rule delete priority 0")
}

// getArgvPrefix returns the arguments that run a program on h.
func (h *host) getArgvPrefix() []string {
	if h.holder == nil {
		return nil
	}
	return []string{"nsenter", "--net", "--target", strconv.Itoa(h.holder.Process.Pid)}
}

// configure runs commands of ip(8) on h.
func (h *host) configure(commands ...string) error {
	argv := append(h.getArgvPrefix(), "ip", "-batch", "-")
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q on %s: %w: %s", commands, h.ip, err, output)
	}
	return nil
}

func (n *network) addHost(name string) (*host, error) {
	// The holder exits at the end of its input, so it never outlives the suite.
	h := &host{ip: subnetPrefix + strconv.Itoa(10+len(n.hosts)), holder: exec.Command("cat")}
	h.holder.SysProcAttr = newNetworkNamespaceAttributes()
	if _, err := h.holder.StdinPipe(); err != nil {
		return nil, err
	}
	if err := h.holder.Start(); err != nil {
		return nil, fmt.Errorf("create the network namespace of %s: %w", name, err)
	}
	n.hosts[name] = h
	return h, errors.Join(
		n.clients.configure(fmt.Sprintf("link add %s mtu 9000 type veth peer name %s mtu 9000 netns %d", name, deviceName, h.holder.Process.Pid),
			"link set "+name+" master "+deviceName+" up"),
		h.enableDevice())
}

// assignHost creates the host of a node that is not yet started, and notes the node's listen addresses.
func (n *network) assignHost(node *launcher.NodeInfo) {
	h, err := n.addHost(node.Name)
	if n.err = errors.Join(n.err, err); err != nil {
		return
	}
	for i, argument := range node.Argv {
		if strings.HasPrefix(argument, "--") && strings.HasSuffix(argument, "listen") {
			n.ipByLoopbackAddress[node.Argv[i+1]] = h.ip
		}
	}
}

// moveNodes makes nodes, which have hosts, run on them.
func (n *network) moveNodes(nodes []*launcher.NodeInfo) {
	var replacements []string
	for address, ip := range n.ipByLoopbackAddress {
		_, port, _ := net.SplitHostPort(address)
		replacements = append(replacements, address, net.JoinHostPort(ip, port))
	}
	replacer := strings.NewReplacer(replacements...)
	for _, node := range nodes {
		argv := n.hosts[node.Name].getArgvPrefix()
		for _, argument := range node.Argv {
			argv = append(argv, replacer.Replace(argument))
		}
		node.Argv = append(argv, "--insecure")
		node.Address, node.StatusAddress = replacer.Replace(node.Address), replacer.Replace(node.StatusAddress)
	}
}

// link is one direction between two hosts.
type link struct {
	source, destination *host
	// sourcePort, unless empty, restricts the link to one TCP port.
	sourcePort string
}

// setBlocked starts or ends the loss of all packets on links. A routing rule at
// the destination discards them, so the source gets no error.
func (n *network) setBlocked(links []link, isBlocked bool) error {
	action := "delete"
	if isBlocked {
		action = "add"
	}
	commands := map[*host][]string{}
	for _, l := range links {
		selector := "iif " + deviceName
		if l.sourcePort != "" {
			selector += " ipproto 6 sport " + l.sourcePort
		}
		commands[l.destination] = append(commands[l.destination],
			fmt.Sprintf("rule %s priority 1 from %s to %s %s blackhole", action, l.source.ip, l.destination.ip, selector))
	}
	var group errgroup.Group
	for destination, list := range commands {
		group.Go(func() error { return destination.configure(list...) })
	}
	return group.Wait()
}

func (n *network) close() {
	for _, h := range n.hosts {
		_ = h.holder.Process.Kill()
		_ = h.holder.Wait() // it reports the signal
	}
}
