package record

// GetKey returns the record's key in the store.
func (c Cell[T]) GetKey() []byte { return []byte(keyPrefix + c) }

// Decode takes the value of that key.
func (c Cell[T]) Decode(encoded []byte) (T, error) { return decode[T](string(c), encoded) }
