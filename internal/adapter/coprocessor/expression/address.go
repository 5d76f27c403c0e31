package expression

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// addAddresses adds the functions on IP addresses.
func (r registry) addAddresses() {
	r.define("InetAton", "string -> int", convertDottedAddress)
	r.define("InetNtoa", "int -> string", func(call *Expression, arguments []*value) error {
		if uint64(arguments[0].Int) > math.MaxUint32 {
			return call.setNull()
		}
		return call.setAddressText(binary.BigEndian.AppendUint32(nil, uint32(arguments[0].Int)))
	})
	r.define("Inet6Ntoa", "string -> string", func(call *Expression, arguments []*value) error { return call.setAddressText(arguments[0].Bytes) })
	r.define("Inet6Aton", "string -> string", func(call *Expression, arguments []*value) error {
		address := parseAddress(arguments[0].Bytes)
		call.result.IsNull = !address.IsValid()
		return call.setBytes(address.AsSlice())
	})
	for name, accepts := range map[string]func([]byte) bool{
		"IsIPv4":       func(text []byte) bool { return parseAddress(text).Is4() },
		"IsIPv6":       func(text []byte) bool { return parseAddress(text).Is6() },
		"IsIPv4Compat": func(data []byte) bool { return len(data) == 16 && [12]byte(data) == [12]byte{} },
		"IsIPv4Mapped": func(data []byte) bool { return len(data) == 16 && netip.AddrFrom16([16]byte(data)).Is4In6() },
	} {
		r.define(name, "nullable string -> int", func(call *Expression, arguments []*value) error {
			return call.setBool(!arguments[0].IsNull && accepts(arguments[0].Bytes))
		})
	}
}

// parseAddress returns the zero address for invalid text.
func parseAddress(text []byte) netip.Addr {
	address, err := netip.ParseAddr(string(text))
	if err != nil || address.Zone() != "" {
		return netip.Addr{}
	}
	return address
}

func (e *Expression) setAddressText(data []byte) error {
	address, isValid := netip.AddrFromSlice(data)
	if !isValid {
		return e.setNull()
	}
	return e.setBuffer(address.AppendTo(e.buffer))
}

// convertDottedAddress is INET_ATON. In a short form such as 127.1, the last part is the lowest byte.
func convertDottedAddress(call *Expression, arguments []*value) error {
	text := arguments[0].Bytes
	address, part, shift := 0, 0, 24
	for _, character := range text {
		if character == '.' && shift > 0 {
			address, part, shift = address|part<<shift, 0, shift-8
		} else if part = 10*part + int(character-'0'); character-'0' > 9 || part > math.MaxUint8 {
			return call.setNull()
		}
	}
	call.result.IsNull = len(text) == 0 || text[len(text)-1] == '.'
	return call.setInt(address | part)
}
