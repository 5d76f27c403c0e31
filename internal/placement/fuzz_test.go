package placement_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const fuzzRequestTimeout = 200 * time.Millisecond

// FuzzGRPC sends any request that decodes. A panic would end the process.
func FuzzGRPC(f *testing.F) {
	cluster := testcluster.Start(f, testcluster.Options{AdapterCount: 1})
	connection, err := transport.Security{}.DialGRPC(cluster.PlacementAddresses()[0])
	require.NoError(f, err)
	defer connection.Close()
	members, err := pdpb.NewPDClient(connection).GetMembers(f.Context(), &pdpb.GetMembersRequest{})
	require.NoError(f, err)
	var methods []reflect.Value
	for _, client := range []any{pdpb.NewPDClient(connection), rmpb.NewResourceManagerClient(connection), meta_storagepb.NewMetaStorageClient(connection)} {
		for _, method := range reflect.ValueOf(client).Methods() {
			f.Add(uint8(len(methods)), []byte{})
			f.Add(uint8(len(methods)), []byte("\x12\x00"))
			methods = append(methods, method)
		}
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, encoded []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), fuzzRequestTimeout)
		defer cancel()
		callMethod(ctx, methods[int(methodIndex)%len(methods)], encoded, members.Header.ClusterId)
	})
}

// callMethod calls a generated client method, unary or streaming, and waits for one response.
func callMethod(ctx context.Context, method reflect.Value, encoded []byte, clusterID uint64) {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	if method.Type().NumIn() == 2 {
		stream := method.Call(arguments)[0]
		if stream.IsNil() || !stream.MethodByName("Recv").IsValid() {
			return
		}
		if send := stream.MethodByName("Send"); send.IsValid() {
			if request, isValid := decodeRequest(send.Type().In(0), encoded, clusterID); isValid {
				send.Call([]reflect.Value{request})
				stream.MethodByName("CloseSend").Call(nil)
				stream.MethodByName("Recv").Call(nil)
			}
		}
	} else if request, isValid := decodeRequest(method.Type().In(1), encoded, clusterID); isValid {
		if result := method.Call(append(arguments, request))[0]; !result.IsNil() && result.MethodByName("Recv").IsValid() {
			result.MethodByName("Recv").Call(nil)
		}
	}
}

func decodeRequest(requestType reflect.Type, encoded []byte, clusterID uint64) (request reflect.Value, isValid bool) {
	request = reflect.New(requestType.Elem())
	isValid = proto.Unmarshal(encoded, request.Interface().(proto.Message)) == nil
	if header := request.Elem().FieldByName("Header"); header.IsValid() {
		header.Set(reflect.New(header.Type().Elem()))
		header.Elem().FieldByName("ClusterId").SetUint(clusterID)
	}
	return request, isValid
}

// FuzzHTTP requires an answer to any request. A panic would close the connection.
func FuzzHTTP(f *testing.F) {
	for line, body := range map[string]string{
		"GET regions/key?format=hex&key=61&end_key=&limit=2": "",
		"GET region/key/a%2Bb":                               "",
		"GET stats/region?start_key=a&count":                 "",
		"GET min-resolved-ts?scope=1,2":                      "",
		"GET stores?state=0":                                 "",
		"POST store/1/state?state=Up":                        "",
		"DELETE gc/safepoint/service":                        "",
		"POST schedulers/all":                                `{"delay": 1}`,
		"POST operators":                                     `{"name": "split-region", "region_id": 2, "policy": "usekey", "keys": ["6100000000000000f8"]}`,
		"POST config/region-label/rule":                      `{"id": "a", "labels": [{"key": "k", "value": "v"}], "rule_type": "key-range", "data": [{"start_key": "", "end_key": ""}]}`,
		"PATCH config/region-label/rules":                    `{"sets": [null], "deletes": ["a"]}`,
		"POST config/placement-rule?partial=true":            `[{"group_id": "g", "rules": [{"group_id": "g", "id": "r", "role": "voter", "count": 1}]}]`,
		"POST config/rules/batch":                            `[{"action": "del", "group_id": "g", "id": "r"}, null]`,
		"POST config?ttlSecond=1":                            `{"schedule.merge-schedule-limit": 0, "enable-location-replacement": "false"}`,
		"POST config/rule_group":                             `{"id": "g", "index": 1}`,
	} {
		f.Add(line, []byte(body))
	}
	cluster := testcluster.Start(f, testcluster.Options{AdapterCount: 1})
	prefix := "http://" + cluster.PlacementAddresses()[0] + "/pd/api/v1/"
	client := transport.Security{}.NewHTTPClient(testTimeout)
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	f.Fuzz(func(t *testing.T, line string, body []byte) {
		method, path, _ := strings.Cut(line, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, prefix+path, bytes.NewReader(body))
		if err != nil {
			return
		}
		response, err := client.Do(request)
		require.NotErrorIs(t, err, io.EOF)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	})
}
