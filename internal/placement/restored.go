package placement

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	verificationPollInterval = 50 * time.Millisecond
	verificationWarningDelay = 10 * time.Second
)

// FindRunningMember returns the address of a recorded member that answers with db's
// cluster ID, which it does without the store, or else the addresses at which no member answers.
// It returns ErrStoreIsCopy if db is demonstrably a copy of that member's store. It fails if a TLS
// server at a recorded address does not answer a client with security, since it may be such a member.
func FindRunningMember(ctx context.Context, db kv.DB, security transport.Security) (runningAddress string, silentAddresses []string, _ error) {
	clusterID, err := coordinator.ReadClusterID(ctx, db)
	if err != nil {
		return "", nil, err
	}
	peers, err := etcdmember.ReadPeers(ctx, db)
	if err != nil {
		return "", nil, err
	}
	var addresses []string
	for _, peer := range peers {
		address, memberSecurity := etcdmember.TrimScheme(peer.ClientURL), security
		usesTLS := strings.HasPrefix(peer.ClientURL, "https://")
		if !usesTLS {
			memberSecurity = transport.Security{}
		}
		switch memberClusterID := ProbeClusterID(ctx, memberSecurity, []string{address}); {
		case memberClusterID == clusterID:
			addresses, security = append(addresses, address), memberSecurity
		case memberClusterID == 0 && usesTLS && isTLSServer(ctx, address):
			return "", nil, fmt.Errorf("placement member %q may be running: a TLS server at %s does not answer this client; "+
				"set --ca-path, --cert-path and --key-path as on the nodes, or stop that server", peer.Name, address)
		case memberClusterID == 0 && address != "":
			silentAddresses = append(silentAddresses, address)
		}
	}
	if len(addresses) == 0 {
		return "", silentAddresses, nil
	}
	return addresses[0], nil, CheckNotCopy(ctx, db, security, clusterID, addresses)
}

// isTLSServer reports whether the server at address presents a certificate, trusted or not.
func isTLSServer(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// With no trusted authority, the handshake ends at the server's certificate.
	dialer := tls.Dialer{Config: &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: x509.NewCertPool()}}
	_, err := dialer.DialContext(ctx, "tcp", address)
	_, hasCertificate := errors.AsType[*tls.CertificateVerificationError](err)
	return hasCertificate
}

// waitForStoreVerification delays the election of a member that has no watermark, and so cannot
// detect a restore, until its peers have accepted the store: one of them leads, or etcd serves.
// It then saves the first watermark.
func waitForStoreVerification(ctx context.Context, config Config, member *coordinator.Coordinator) error {
	saved, err := loadWatermark(config.DataDirectory)
	if err != nil || saved.ClusterID == member.ClusterID {
		return err
	}
	defer time.AfterFunc(verificationWarningDelay, func() {
		config.Logger.Warn("a member with an empty --data-dir cannot detect a restored store, and does not lead until the other members have started")
	}).Stop()
	first, err := election.ReadProgress(ctx, config.DB)
	current := first
	for err == nil && first.Sequence != 0 && current.Sequence == first.Sequence && !member.Etcd.IsServing() {
		if err = clock.Sleep(ctx, verificationPollInterval); err == nil {
			current, err = election.ReadProgress(ctx, config.DB)
		}
	}
	if err != nil {
		return err
	}
	return watermark{ClusterID: member.ClusterID, LeaseSequence: current.Sequence}.save(config.DataDirectory)
}
