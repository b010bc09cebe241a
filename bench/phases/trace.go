package main

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/cascade/internal/base/tracepoint"
)

var fileNamePattern = regexp.MustCompile(`^(.+)\.\d+\.csv(\.gz)?$`)

type paymentKey struct{ shard, sequence int64 }

type record struct {
	paymentKey
	point tracepoint.Point
	// at is in Unix microseconds, by the clock of source.
	at             int64
	source, detail string
}

// trace holds each list of records in order of time.
type trace struct {
	payments map[paymentKey][]record
	entries  map[entryKey][]record
	events   []record
}

func readTrace(directory string) (*trace, error) {
	t := &trace{payments: map[paymentKey][]record{}, entries: map[entryKey][]record{}}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if match := fileNamePattern.FindStringSubmatch(entry.Name()); match != nil {
			if err := t.readFile(path, match[1]); err != nil {
				return fmt.Errorf("read file=%s: %w", path, err)
			}
		}
		return nil
	})
	compareTimes := func(a, b record) int { return cmp.Compare(a.at, b.at) }
	for _, records := range t.payments {
		slices.SortStableFunc(records, compareTimes)
	}
	for _, records := range t.entries {
		slices.SortStableFunc(records, compareTimes)
	}
	slices.SortStableFunc(t.events, compareTimes)
	return t, err
}

func (t *trace) readFile(path, source string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var input io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if input, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	lines := bufio.NewScanner(input)
	for lines.Scan() {
		fields := strings.Split(lines.Text(), ",")
		if len(fields) != 5 {
			return fmt.Errorf("line=%q: expected 5 fields", lines.Text())
		}
		shard, shardErr := strconv.ParseInt(fields[0], 10, 64)
		sequence, sequenceErr := strconv.ParseInt(fields[1], 10, 64)
		at, timeErr := strconv.ParseInt(fields[3], 10, 64)
		if err := cmp.Or(shardErr, sequenceErr, timeErr); err != nil {
			return err
		}
		if r := (record{paymentKey{shard, sequence}, tracepoint.Point(fields[2]), at, source, fields[4]}); r.point == tracepoint.Event {
			t.events = append(t.events, r)
		} else if key := (entryKey{r.paymentKey, r.detail}); strings.HasPrefix(string(r.point), tracepoint.ChannelPrefix) {
			t.entries[key] = append(t.entries[key], r)
		} else {
			t.payments[r.paymentKey] = append(t.payments[r.paymentKey], r)
		}
	}
	return lines.Err()
}

// findFirst returns the first record of point that is not before minTime, or the zero record. An empty source matches all.
func findFirst(records []record, point tracepoint.Point, source string, minTime int64) record {
	for _, r := range records {
		if r.point == point && (source == "" || r.source == source) && r.at >= minTime {
			return r
		}
	}
	return record{}
}

// findLast returns the last record of point and source that is not after maxTime, or the zero record.
func findLast(records []record, point tracepoint.Point, source string, maxTime int64) record {
	for _, r := range slices.Backward(records) {
		if r.point == point && r.source == source && r.at <= maxTime {
			return r
		}
	}
	return record{}
}
