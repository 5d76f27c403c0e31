package sqltype

import (
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // Named time zones must resolve on hosts without a zone database.

	"github.com/pingcap/tipb/go-tipb"
)

// Bits of DAGRequest.flags.
const (
	FlagIgnoreTruncate          = 1
	FlagTruncateAsWarning       = 1 << 1
	FlagInInsert                = 1 << 3
	FlagInUpdateOrDelete        = 1 << 4
	FlagInSelect                = 1 << 5
	FlagOverflowAsWarning       = 1 << 6
	FlagDivisionByZeroAsWarning = 1 << 8
	FlagInLoadData              = 1 << 10
)

// Bits of DAGRequest.sql_mode.
const (
	ModeStrictTransTables      = 1 << 21
	ModeStrictAllTables        = 1 << 22
	ModeNoZeroInDate           = 1 << 23
	ModeNoZeroDate             = 1 << 24
	ModeAllowInvalidDates      = 1 << 25
	ModeErrorForDivisionByZero = 1 << 26
)

const (
	defaultScaleIncrement  = 4
	stepsPerInterruptCheck = 1 << 20
)

// Step numbers the operations on a row: the executor's index in the high half, and
// in the low half the count of columns decoded and functions called by that executor.
//
// TiKV runs each step on a whole batch of rows before the next step. Ordering the
// warnings and errors of a batch by step therefore gives TiKV's order.
type Step uint64

// GetFirstStep returns the step at which an executor receives a row.
func GetFirstStep(executorIndex int) Step { return Step(executorIndex) << 32 }

// Context is the evaluation state of one request. It is not safe for concurrent use.
type Context struct {
	Flags    uint64
	SQLMode  uint64
	Location *time.Location
	// ScaleIncrement is div_precision_increment.
	ScaleIncrement int
	// GetCurrentTime supplies the date for casts from TIME to DATETIME.
	GetCurrentTime func() time.Time
	// CheckInterrupt returns an error once the request must stop.
	CheckInterrupt func() error
	// ReserveMemory accounts for bytes that stay allocated until the request
	// ends, and returns an error at the limit.
	ReserveMemory func(byteCount int) error

	// Step is the operation in progress. It stays at the one that returns an error.
	Step Step

	warnings warningList
	// uncheckedWork counts the steps since ChargeWork last called CheckInterrupt.
	uncheckedWork int
	// temporaryBytes is the largest argument of ReserveTemporaryMemory so far.
	temporaryBytes int
}

// NewContext returns the context of a request without flags, in UTC.
func NewContext() *Context {
	return &Context{
		Location: time.UTC, ScaleIncrement: defaultScaleIncrement, warnings: warningList{limit: defaultWarningLimit},
		GetCurrentTime: time.Now, CheckInterrupt: func() error { return nil },
		ReserveMemory: func(int) error { return nil },
	}
}

// NewRequestContext returns the context that request describes.
func NewRequestContext(request *tipb.DAGRequest) (*Context, error) {
	c := NewContext()
	c.Flags, c.SQLMode = request.Flags, request.GetSqlMode()
	if request.MaxWarningCount != nil {
		c.warnings.limit = int(min(*request.MaxWarningCount, maxWarningLimit))
	}
	if request.DivPrecisionIncrement != nil {
		c.ScaleIncrement = int(uint8(*request.DivPrecisionIncrement))
	}
	var err error
	c.Location, err = resolveLocation(request.TimeZoneName, request.TimeZoneOffset)
	return c, err
}

// locationCache avoids parsing a zone file per request. At its bound, further
// names are loaded on each use.
var locationCache = struct {
	sync.RWMutex
	locations map[string]*time.Location
}{locations: map[string]*time.Location{}}

const maxCachedLocations = 1024

func resolveLocation(name string, offsetSeconds int64) (*time.Location, error) {
	switch {
	case name == "" && offsetSeconds == 0:
		return time.UTC, nil
	case name == "" && (offsetSeconds <= -secondsPerDay || offsetSeconds >= secondsPerDay):
		return nil, NewError(CodeUnknownTimeZone, "unknown or incorrect time zone: offset %ds", offsetSeconds)
	case name == "":
		return time.FixedZone("", int(offsetSeconds)), nil
	case strings.EqualFold(name, "system"):
		return time.Local, nil
	}
	locationCache.RLock()
	location := locationCache.locations[name]
	locationCache.RUnlock()
	if location != nil {
		return location, nil
	}
	location, err := time.LoadLocation(name)
	if err != nil || name == "Local" {
		return nil, NewError(CodeUnknownTimeZone, "unknown or incorrect time zone: %s", name)
	}
	locationCache.Lock()
	defer locationCache.Unlock()
	if len(locationCache.locations) < maxCachedLocations {
		locationCache.locations[name] = location
	}
	return location, nil
}

// ChargeWork accounts for stepCount steps, each about as costly as processing one
// byte, and calls CheckInterrupt at intervals of a few milliseconds.
func (c *Context) ChargeWork(stepCount int) error {
	if c.uncheckedWork += stepCount; c.uncheckedWork < stepsPerInterruptCheck {
		return nil
	}
	c.uncheckedWork = 0
	return c.CheckInterrupt()
}

// ReserveTemporaryMemory accounts for byteCount bytes that are garbage before its next call.
func (c *Context) ReserveTemporaryMemory(byteCount int) error {
	growth := byteCount - c.temporaryBytes
	if growth <= 0 {
		return nil
	}
	c.temporaryBytes = byteCount
	return c.ReserveMemory(growth)
}

// GrowBuffer returns buffer with capacity for byteCount more bytes, which it reserves before it allocates them.
func (c *Context) GrowBuffer(buffer []byte, byteCount int) ([]byte, error) {
	if byteCount <= cap(buffer)-len(buffer) {
		return buffer, nil
	}
	capacity := max(len(buffer)+byteCount, cap(buffer)+cap(buffer)/4)
	if err := c.ReserveMemory(capacity - cap(buffer)); err != nil {
		return buffer, err
	}
	return append(make([]byte, 0, capacity), buffer...), nil
}

// HasFlag reports whether any of the flags is set.
func (c *Context) HasFlag(flags uint64) bool { return c.Flags&flags != 0 }

func (c *Context) hasMode(modes uint64) bool { return c.SQLMode&modes != 0 }

func (c *Context) isStrict() bool { return c.hasMode(ModeStrictTransTables | ModeStrictAllTables) }

// IsWriteStatement reports whether the request serves an INSERT, UPDATE or DELETE.
func (c *Context) IsWriteStatement() bool { return c.HasFlag(FlagInInsert | FlagInUpdateOrDelete) }

// HandleTruncation returns err unless the flags ignore it or make it a warning.
func (c *Context) HandleTruncation(err *Error) error {
	if c.HasFlag(FlagIgnoreTruncate) {
		return nil
	}
	return c.warnOrFail(c.HasFlag(FlagTruncateAsWarning), err)
}

// HandleOverflow returns err unless the flags make it a warning.
func (c *Context) HandleOverflow(err *Error) error {
	return c.warnOrFail(c.HasFlag(FlagOverflowAsWarning), err)
}

// HandleInvalidTime returns err in a strict write statement, and otherwise adds a warning.
func (c *Context) HandleInvalidTime(err *Error) error {
	return c.warnOrFail(!c.isStrict() || !c.IsWriteStatement(), err)
}

// HandleDivisionByZero applies ERROR_FOR_DIVISION_BY_ZERO.
func (c *Context) HandleDivisionByZero() error {
	if c.IsWriteStatement() && !c.hasMode(ModeErrorForDivisionByZero) {
		return nil
	}
	isWarning := !c.IsWriteStatement() || !c.isStrict() || c.HasFlag(FlagDivisionByZeroAsWarning)
	return c.warnOrFail(isWarning, ErrDivisionByZero)
}

func (c *Context) warnOrFail(isWarning bool, err *Error) error {
	if !isWarning {
		return err
	}
	c.AddWarning(err)
	return nil
}
