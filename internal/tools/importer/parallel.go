package importer

import (
	"iter"
	"runtime"
	"slices"

	"example.com/cascade/internal/tools/ledgerfile"
)

// parsedRow is a row of a file, with its value.
type parsedRow[T any] struct {
	ledgerfile.Row
	value T
}

// parseRows yields rows in their order. It reads them on another goroutine, and calls parse on several.
func parseRows[T any](rows iter.Seq2[ledgerfile.Row, error], parse func(ledgerfile.Row) T) iter.Seq2[*parsedRow[T], error] {
	const chunkSize = 1024
	return func(yield func(*parsedRow[T], error) bool) {
		chunks, stop := make(chan chan []parsedRow[T], runtime.GOMAXPROCS(0)), make(chan struct{})
		var readErr error
		go func() {
			defer close(chunks)
			chunk := make([]parsedRow[T], 0, chunkSize)
			startChunk := func() {
				result := make(chan []parsedRow[T], 1)
				go parseChunk(chunk, parse, result)
				chunks <- result
				chunk = make([]parsedRow[T], 0, chunkSize)
			}
			defer startChunk()
			for row, err := range rows {
				if readErr = err; err != nil || isClosed(stop) {
					return
				}
				row.Fields = slices.Clone(row.Fields)
				if chunk = append(chunk, parsedRow[T]{Row: row}); len(chunk) == chunkSize {
					startChunk()
				}
			}
		}()
		for result := range chunks {
			chunk := <-result
			for index := 0; index < len(chunk) && !isClosed(stop); index++ {
				if !yield(&chunk[index], nil) {
					close(stop)
				}
			}
		}
		if readErr != nil && !isClosed(stop) {
			yield(nil, readErr)
		}
	}
}

func parseChunk[T any](chunk []parsedRow[T], parse func(ledgerfile.Row) T, result chan<- []parsedRow[T]) {
	for index := range chunk {
		chunk[index].value = parse(chunk[index].Row)
	}
	result <- chunk
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
