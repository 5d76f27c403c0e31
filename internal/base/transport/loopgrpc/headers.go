package loopgrpc

import (
	"encoding/base64"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

type headerList []hpack.HeaderField

var responseHeaders = headerList{{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"}}

// findLoopMethod returns the method of a well-formed request without a timeout or compression.
// gRPC-Go serves or refuses every other request, so its rules are not repeated here.
func (l headerList) findLoopMethod() (method string, isEligible bool) {
	var isPost, isProtobuf, hasRegularField bool
	for _, field := range l {
		if field.IsPseudo() && hasRegularField || !httpguts.ValidHeaderFieldValue(field.Value) {
			return "", false
		}
		hasRegularField = !field.IsPseudo()
		switch field.Name {
		case ":path":
			method = field.Value
		case ":method":
			isPost = field.Value == "POST"
		case "content-type":
			isProtobuf = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case "grpc-encoding":
			if field.Value != "identity" {
				return "", false
			}
		case "grpc-timeout", "connection":
			return "", false
		}
	}
	return method, isPost && isProtobuf && method != ""
}

func makeTrailers(result *status.Status) headerList {
	trailers := headerList{{Name: "grpc-status", Value: strconv.Itoa(int(result.Code()))}}
	if message := result.Message(); message != "" {
		trailers = append(trailers, hpack.HeaderField{Name: "grpc-message", Value: url.PathEscape(strings.ToValidUTF8(message, "\uFFFD"))})
	}
	if details := result.Proto(); len(details.GetDetails()) > 0 {
		if encoded, err := proto.Marshal(details); err == nil {
			trailers = append(trailers, hpack.HeaderField{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(encoded)})
		}
	}
	return trailers
}

// headerReader assembles one header list at a time from its fragments.
type headerReader struct {
	decoder               *hpack.Decoder
	fields                headerList
	listBytes, blockBytes int
	isEndOfStream         bool
}

func newHeaderReader() *headerReader {
	r := &headerReader{}
	r.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if r.listBytes += int(field.Size()); r.isTooLong() {
			r.decoder.SetEmitEnabled(false)
		} else {
			r.fields = append(r.fields, field)
		}
	})
	r.decoder.SetMaxStringLength(maxHeaderBlockBytes)
	return r
}

func (r *headerReader) isTooLong() bool { return r.listBytes > maxHeaderListBytes }

func (r *headerReader) beginList(isEndOfStream bool) {
	clear(r.fields)
	r.fields, r.listBytes, r.blockBytes, r.isEndOfStream = r.fields[:0], 0, 0, isEndOfStream
	r.decoder.SetEmitEnabled(true)
}

func (r *headerReader) addFragment(fragment []byte, isLast bool) error {
	if r.blockBytes += frameHeaderBytes + len(fragment); r.blockBytes > maxHeaderBlockBytes {
		return newProtocolError(http2.ErrCodeEnhanceYourCalm, "header block exceeds %d bytes", maxHeaderBlockBytes)
	}
	_, err := r.decoder.Write(fragment)
	if err == nil && isLast {
		err = r.decoder.Close()
	}
	if err != nil {
		return newProtocolError(http2.ErrCodeCompression, "decode header block: %v", err)
	}
	return nil
}
