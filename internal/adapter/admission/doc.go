package admission

// # Classes
//
// As on TiKV, an admitted write finishes even if its client cancels the call or disconnects, and holds its
// budget until then. It is dropped if its max_execution_duration_ms passes before its rule runs. A
// cancellation ends only the waits for a lock, for a deferred rollback, for a region in transition and in the
// "queued" class.
//
// # Bulk work
//
// Bulk commands wait in round-robin order of their transactions, without latches, for a window that bounds
// their total cost until they are durable. Other traffic therefore queues behind at most one window, and bulk
// work slows down when the adapter, the log or storage does. The window is 16 times larger unless the foreground is
// busy. The prewrites of a transaction with 128 keys in the region do not count as foreground for that.
//
// Bulk writes commit in their own queue, at the store's batch priority. They hold latches meanwhile, so a
// commit that the store has refused for 5 s (2 s on FoundationDB) is sent again at default priority. A commit
// or rollback of 128 keys or more leaves its rows out of the cache.
