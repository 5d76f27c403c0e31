package etcdmember

import (
	"bufio"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/grpc/test/bufconn"
)

func TestMemberIsReplacedWhileItsRaftStreamIsUnread(t *testing.T) {
	c := startCluster(t)
	survivor, failedID := c.nodes[0], c.nodes[2].server.Load().etcd.MemberID().String()
	c.kill(2)
	c.writeKeys(0, 1)

	// A buffer of one byte is full during the first message.
	listener := bufconn.Listen(1)
	go func() { _ = survivor.peerServer.Serve(listener) }()
	connection, err := listener.Dial()
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, survivor.config.PeerURL+rafthttp.RaftStreamPrefix+"/message/"+failedID, nil)
	require.NoError(t, err)
	etcd := survivor.server.Load().etcd
	request.Header.Set("X-Server-From", failedID)
	request.Header.Set("X-Server-Version", version.Version)
	request.Header.Set("X-Etcd-Cluster-ID", etcd.Cluster().ID().String())
	request.Header.Set("X-Raft-To", etcd.MemberID().String())
	require.NoError(t, request.Write(connection))
	reader := bufio.NewReader(connection)
	line, err := reader.ReadString('\n')
	require.Equal(t, "HTTP/1.1 200 OK\r\n", line)
	for err == nil && line != "\r\n" {
		line, err = reader.ReadString('\n')
	}
	_, err = reader.ReadByte()
	require.NoError(t, err)

	c.eraseDisk(2)
	c.start(2)
	c.writeKeys(2, 1)
	c.checkKeys()
}
