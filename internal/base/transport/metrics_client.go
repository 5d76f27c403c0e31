package transport

import (
	"net"
	"net/http"
	"slices"
)

// ListenForStatus is Listen that also accepts MetricsCommonName. The server must restrict that client by IsMetricsClient.
func (s Security) ListenForStatus(address string) (net.Listener, error) {
	if err := s.checkMetricsName(); err != nil {
		return nil, err
	} else if s.MetricsCommonName != "" {
		s.AllowedCommonNames, s.MetricsCommonName = append(slices.Clip(s.AllowedCommonNames), s.MetricsCommonName), ""
	}
	return s.Listen(address)
}

// IsMetricsClient reports whether request may only read metrics, which includes one from an unidentified client.
func (s Security) IsMetricsClient(request *http.Request) bool {
	return s.MetricsCommonName != "" && (request.TLS == nil || len(request.TLS.PeerCertificates) == 0 || s.verifyCommonName(*request.TLS) != nil)
}
