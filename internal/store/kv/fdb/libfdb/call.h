// The C side of package libfdb. No function retains memory of its caller.
#define FDB_API_VERSION 730
#include <foundationdb/fdb_c.h>

typedef enum {
	// number is the option. A first argument, unless empty, is its value.
	OPERATION_SET_OPTION,
	// number is the FDBConflictRangeType.
	OPERATION_ADD_CONFLICT_RANGE,
	OPERATION_SET_READ_VERSION,
	// These three add no write conflict range.
	OPERATION_SET,
	OPERATION_CLEAR,
	OPERATION_CLEAR_RANGE,
	// Each of the others has a result.
	OPERATION_GET,
	OPERATION_GET_SNAPSHOT,
	// number is the row limit.
	OPERATION_GET_RANGE,
	OPERATION_GET_RANGE_REVERSE,
	OPERATION_GET_READ_VERSION,
	OPERATION_ESTIMATE_SIZE,
	// number is the size of a part.
	OPERATION_GET_SPLIT_POINTS,
	// number is the error code.
	OPERATION_ON_ERROR,
	OPERATION_COMMIT,
} operation_type;

// The two arguments of each operation follow those of the previous one in a separate array.
typedef struct {
	int64_t number;
	operation_type type;
	int first_length, second_length, byte_limit;
} operation;

typedef struct {
	FDBFuture *future;
	operation_type type;
	// read_results sets the fields below. data points into the future.
	const void *data;
	int count;
	fdb_bool_t flag;
	int64_t number;
} result;

// CALL_DONE is the final value of call.waiter.
#define CALL_DONE UINT64_MAX

typedef struct {
	// waiter is 0, or the ID that the completion writes to the wake descriptor. It is accessed atomically.
	uint64_t waiter;
	// These are accessed atomically. One reference is the caller's, and one that of the callbacks.
	int pending_count, reference_count;
	FDBTransaction *transaction;
	// error is that of an operation without a result.
	fdb_error_t error;
	int result_count;
	result *results;
} call;

// call_start describes one call to start_calls, which sets started.
typedef struct {
	FDBTransaction *transaction;
	call *started;
	int operation_count, result_count;
} call_start;

fdb_error_t select_api_version(void);
void set_wake_descriptor(int descriptor);
void start_calls(call_start *starts, int start_count, const operation *operations, const uint8_t *arguments);
// read_results requires that the call is done, and returns its first error.
fdb_error_t read_results(call *call);
// destroy_call cancels the call unless it is done.
void destroy_call(call *call);
