//go:build fdb

#include "call.h"

#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

// result.go reads these arrays as a sequence of packed (pointer, length) pairs.
_Static_assert(sizeof(FDBKey) == sizeof(void *) + sizeof(int), "FDBKey is not packed");
_Static_assert(sizeof(FDBKeyValue) == 2 * sizeof(FDBKey), "FDBKeyValue is not packed");

static int wake_descriptor;

fdb_error_t select_api_version(void) {
	return fdb_select_api_version(FDB_API_VERSION);
}

void set_wake_descriptor(int descriptor) {
	wake_descriptor = descriptor;
}

static void release_reference(call *call) {
	if (__atomic_sub_fetch(&call->reference_count, 1, __ATOMIC_SEQ_CST) == 0) free(call);
}

// complete_future usually runs on a network thread, and can run after destroy_call. It does
// not call into Go, where that thread would have to wait for Go's scheduler.
static void complete_future(FDBFuture *future, void *parameter) {
	call *call = parameter;
	if (__atomic_sub_fetch(&call->pending_count, 1, __ATOMIC_SEQ_CST) != 0) return;
	uint64_t waiter = __atomic_exchange_n(&call->waiter, CALL_DONE, __ATOMIC_SEQ_CST);
	release_reference(call);
	while (waiter != 0 && write(wake_descriptor, &waiter, sizeof waiter) < 0) {
		if (errno != EINTR) abort(); // The descriptor is blocking and is never closed.
	}
}

// apply_operation sets future if the operation has a result.
static fdb_error_t apply_operation(FDBTransaction *transaction, const operation *current, const uint8_t *first, FDBFuture **future) {
	int first_length = current->first_length, second_length = current->second_length;
	const uint8_t *second = first + first_length;
	const fdb_bool_t is_snapshot = 1;
	if (current->type >= OPERATION_SET && current->type <= OPERATION_CLEAR_RANGE) {
		fdb_error_t error = fdb_transaction_set_option(transaction, FDB_TR_OPTION_NEXT_WRITE_NO_WRITE_CONFLICT_RANGE, NULL, 0);
		if (error) return error;
	}
	switch (current->type) {
	case OPERATION_SET_OPTION:
		return fdb_transaction_set_option(transaction, current->number, first_length ? first : NULL, first_length);
	case OPERATION_ADD_CONFLICT_RANGE:
		return fdb_transaction_add_conflict_range(transaction, first, first_length, second, second_length, current->number);
	case OPERATION_SET_READ_VERSION:
		fdb_transaction_set_read_version(transaction, current->number);
		break;
	case OPERATION_SET:
		fdb_transaction_set(transaction, first, first_length, second, second_length);
		break;
	case OPERATION_CLEAR:
		fdb_transaction_clear(transaction, first, first_length);
		break;
	case OPERATION_CLEAR_RANGE:
		fdb_transaction_clear_range(transaction, first, first_length, second, second_length);
		break;
	case OPERATION_GET:
	case OPERATION_GET_SNAPSHOT:
		*future = fdb_transaction_get(transaction, first, first_length, current->type == OPERATION_GET_SNAPSHOT);
		break;
	case OPERATION_GET_RANGE:
	case OPERATION_GET_RANGE_REVERSE:
		*future = fdb_transaction_get_range(transaction, FDB_KEYSEL_FIRST_GREATER_OR_EQUAL(first, first_length),
			FDB_KEYSEL_FIRST_GREATER_OR_EQUAL(second, second_length), current->number, current->byte_limit,
			FDB_STREAMING_MODE_WANT_ALL, 0, is_snapshot, current->type == OPERATION_GET_RANGE_REVERSE);
		break;
	case OPERATION_GET_READ_VERSION:
		*future = fdb_transaction_get_read_version(transaction);
		break;
	case OPERATION_ESTIMATE_SIZE:
		*future = fdb_transaction_get_estimated_range_size_bytes(transaction, first, first_length, second, second_length);
		break;
	case OPERATION_GET_SPLIT_POINTS:
		*future = fdb_transaction_get_range_split_points(transaction, first, first_length, second, second_length, current->number);
		break;
	case OPERATION_ON_ERROR:
		*future = fdb_transaction_on_error(transaction, current->number);
		break;
	case OPERATION_COMMIT:
		*future = fdb_transaction_commit(transaction);
		break;
	}
	return 0;
}

void start_calls(call_start *starts, int start_count, const operation *operations, const uint8_t *arguments) {
	for (call_start *start = starts; start < starts + start_count; start++) {
		call *started = start->started = calloc(1, sizeof(call) + start->result_count * sizeof(result));
		if (!started) abort();
		*started = (call){.reference_count = 2, .transaction = start->transaction, .results = (result *)(started + 1)};
		for (int index = 0; index < start->operation_count; index++, operations++) {
			FDBFuture *future = NULL;
			// No operation follows a failed one, so an incomplete transaction is never committed.
			if (!started->error) started->error = apply_operation(start->transaction, operations, arguments, &future);
			if (future) started->results[started->result_count++] = (result){.future = future, .type = operations->type};
			arguments += operations->first_length + operations->second_length;
		}
		// The additional count completes a call that has no result.
		started->pending_count = started->result_count + 1;
		for (int index = 0; index < started->result_count; index++) {
			// This fails only if the library cannot allocate memory.
			if (fdb_future_set_callback(started->results[index].future, complete_future, started)) abort();
		}
		complete_future(NULL, started);
	}
}

static fdb_error_t read_result(FDBTransaction *transaction, result *result) {
	fdb_error_t error;
	switch (result->type) {
	case OPERATION_GET:
	case OPERATION_GET_SNAPSHOT:
		return fdb_future_get_value(result->future, &result->flag, (const uint8_t **)&result->data, &result->count);
	case OPERATION_GET_RANGE:
	case OPERATION_GET_RANGE_REVERSE:
		return fdb_future_get_keyvalue_array(result->future, (const FDBKeyValue **)&result->data, &result->count, &result->flag);
	case OPERATION_GET_SPLIT_POINTS:
		return fdb_future_get_key_array(result->future, (const FDBKey **)&result->data, &result->count);
	case OPERATION_ON_ERROR:
		return fdb_future_get_error(result->future);
	case OPERATION_COMMIT:
		error = fdb_future_get_error(result->future);
		return error ? error : fdb_transaction_get_committed_version(transaction, &result->number);
	default:
		return fdb_future_get_int64(result->future, &result->number);
	}
}

fdb_error_t read_results(call *call) {
	fdb_error_t error = call->error;
	for (int index = 0; index < call->result_count && !error; index++) error = read_result(call->transaction, &call->results[index]);
	return error;
}

void destroy_call(call *call) {
	for (int index = 0; index < call->result_count; index++) fdb_future_destroy(call->results[index].future);
	release_reference(call);
}
