package storage

// View calls read with a Reader of one committed prefix, which is valid until
// read returns. A View costs two atomic operations and blocks nothing.
func (e *Engine) View(read func(Reader) error) error {
	current, err := e.acquireView()
	if err != nil {
		return err
	}
	defer current.release()
	return read(current.view)
}

// Get implements Reader.
func (e *Engine) Get(key, buffer []byte) ([]byte, bool, error) {
	current, err := e.acquireView()
	if err != nil {
		return buffer, false, err
	}
	defer current.release()
	return current.Get(key, buffer)
}

// ReadAhead starts the first disk read that a Get of key would wait for, and
// does not wait for it. It changes no result.
func (e *Engine) ReadAhead(key []byte) {
	if current, err := e.acquireView(); err == nil {
		defer current.release()
		current.readAhead(key)
	}
}

// GetResident visits the result of Get for each of keys that needs no file, in any order,
// and skips the others. Their CPU cache misses overlap. A value is valid until visit returns.
func (e *Engine) GetResident(keys [][]byte, visit func(index int, value []byte, found bool)) {
	current, err := e.acquireView()
	if err != nil {
		return
	}
	defer current.release()
	buffers := lookupBufferPool.Get().(*lookupBuffers)
	defer lookupBufferPool.Put(buffers)
	for index := 0; index < len(keys); index += prefetchBatchSize {
		current.getResident(keys[index:min(index+prefetchBatchSize, len(keys))], index, buffers.value[:0], visit)
	}
}

// GetElement implements Reader.
func (e *Engine) GetElement(key, buffer []byte) (value []byte, found bool, err error) {
	err = e.View(func(reader Reader) error {
		buffer, found, err = reader.GetElement(key, buffer)
		return err
	})
	return buffer, found, err
}

// IterateElements implements Reader.
func (e *Engine) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return e.View(func(reader Reader) error { return reader.IterateElements(lower, upper, reverse, visit) })
}

// ScanKeys implements Reader.
func (e *Engine) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	err = e.View(func(reader Reader) error {
		next, err = reader.ScanKeys(cursor, count, visit)
		return err
	})
	return next, err
}
