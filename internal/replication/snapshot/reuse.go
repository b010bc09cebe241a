package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
)

// Two donors have different files, but nine tenths of those are the same payment records in another order. So the record
// files of a failed donor are set aside, and the next donor's are assembled from them (assemble.go).
// Nothing here is trusted or synced: an assembled file counts only if it has the donor's SHA-256.

const (
	// recordListName holds Manifest.RecordFiles of the staged storage.
	recordListName = "record-files"
	// reuseDirectoryName holds the files that were set aside, each under a name in reusedNameFormat.
	reuseDirectoryName = "reuse"
	reusedNameFormat   = "%d-%d-%d-%d"
	// maxSourceSize bounds the files that are indexed for one assembled file, at about a sixth of their size in memory.
	maxSourceSize = 2 << 30
	// listShare is about how many bytes of records one byte of their hashes stands for.
	listShare = 28
)

// reusedFile is a record file of an earlier donor, possibly incomplete.
type reusedFile struct {
	storage.RecordFile
	// userCount is the number of files that have yet to be assembled from it.
	userCount atomic.Int32
	// loadIndex opens and scans the file at its first call.
	loadIndex func() (*recordIndex, error)
	index     *recordIndex
}

// recordIndex locates the records of one file by their hashes.
type recordIndex struct {
	file      vfs.File
	locations map[uint64]recordLocation
}

type recordLocation struct{ offset, size uint32 }

// reusePlan says from which files each record file of a session is assembled.
type reusePlan struct {
	fileSystem vfs.FS
	directory  string
	files      []*reusedFile
	sources    map[string][]*reusedFile
	// remainingSize is that of the files that are not removed yet.
	remainingSize atomic.Int64
}

func readStagedRecordFiles(staging datadir.Layout) (files []storage.RecordFile) {
	contents, _ := fsutil.ReadFile(staging.FS, staging.FS.PathJoin(staging.Path, recordListName))
	_ = json.Unmarshal(contents, &files) // Without the list, nothing is reused.
	return files
}

// measureRepeatedShare returns the share of the staged bytes that a change of donor would send again.
func measureRepeatedShare(staging datadir.Layout) float64 {
	files, _ := listFiles(staging.FS, staging.StoragePath(), "")
	sizes, totalSize := mapSizes(files), SumSizes(files)
	repeatedSize := totalSize
	for _, file := range readStagedRecordFiles(staging) {
		repeatedSize -= sizes[file.Name] - sizes[file.Name]/listShare
	}
	return float64(repeatedSize+1) / float64(totalSize+1)
}

// planReuse sets aside the staged record files that are not among next, and keeps those from which one of next can be assembled.
func planReuse(staging datadir.Layout, next []storage.RecordFile) (*reusePlan, error) {
	fileSystem := staging.FS
	p := &reusePlan{fileSystem: fileSystem, directory: fileSystem.PathJoin(staging.Path, reuseDirectoryName), sources: map[string][]*reusedFile{}}
	resumedNames, err := p.setAside(staging, next)
	if err != nil {
		return nil, err
	}
	names, err := fileSystem.List(p.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file := &reusedFile{RecordFile: storage.RecordFile{Name: name}}
		if _, err := fmt.Sscanf(name, reusedNameFormat, &file.LowSequence, &file.HighSequence, &file.Address, &file.Size); err == nil {
			file.loadIndex = sync.OnceValues(func() (*recordIndex, error) { return p.buildIndex(file) })
			p.files = append(p.files, file)
		}
	}
	for _, expected := range next {
		var sourceSize int64
		for _, file := range p.files {
			if !resumedNames[expected.Name] && file.MayShareRecords(expected) && sourceSize+file.Size <= maxSourceSize {
				p.sources[expected.Name], sourceSize = append(p.sources[expected.Name], file), sourceSize+file.Size
				file.userCount.Add(1)
			}
		}
	}
	for _, file := range p.files {
		if p.remainingSize.Add(file.Size); file.userCount.Load() == 0 {
			err = errors.Join(err, p.removeFile(file))
		}
	}
	return p, err
}

// setAside returns the names of the staged files that stay, because the donor seems to have the same ones.
func (p *reusePlan) setAside(staging datadir.Layout, next []storage.RecordFile) (resumedNames map[string]bool, err error) {
	if err := fsutil.CreateDirectory(p.fileSystem, p.directory); err != nil {
		return nil, err
	}
	resumedNames, nextByName := make(map[string]bool), make(map[string]storage.RecordFile)
	for _, file := range next {
		nextByName[file.Name] = file
	}
	for _, old := range readStagedRecordFiles(staging) {
		if !namePattern.MatchString(old.Name) || len(next) == 0 { // A donor of format version 4 lists none, and may have the same files.
			continue
		}
		path := p.fileSystem.PathJoin(staging.StoragePath(), old.Name)
		switch info, err := p.fileSystem.Stat(path); {
		case errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0:
		case err != nil:
			return nil, err
		case nextByName[old.Name].Address == old.Address && nextByName[old.Name].Size == old.Size:
			resumedNames[old.Name] = true
		default:
			name := fmt.Sprintf(reusedNameFormat, old.LowSequence, old.HighSequence, old.Address, info.Size())
			if err := p.fileSystem.Rename(path, p.fileSystem.PathJoin(p.directory, name)); err != nil {
				return nil, err
			}
		}
	}
	contents, err := json.Marshal(next)
	return resumedNames, errors.Join(err, fsutil.WriteFile(p.fileSystem, p.fileSystem.PathJoin(staging.Path, recordListName), contents))
}

func (p *reusePlan) buildIndex(file *reusedFile) (*recordIndex, error) {
	const typicalRecordSize = 200
	handle, err := p.fileSystem.Open(p.fileSystem.PathJoin(p.directory, file.Name))
	if err != nil {
		return nil, err
	}
	index := &recordIndex{handle, make(map[uint64]recordLocation, file.Size/typicalRecordSize)}
	file.index = index
	return index, file.Salvage(handle, func(offset int64, record []byte) error {
		index.locations[hashRecord(record)] = recordLocation{uint32(offset), uint32(len(record))}
		return nil
	})
}

// releaseSources removes the sources of the file name that no other file needs.
func (p *reusePlan) releaseSources(name string) (err error) {
	for _, file := range p.sources[name] {
		if file.userCount.Add(-1) == 0 {
			err = errors.Join(err, p.removeFile(file))
		}
	}
	return err
}

func (p *reusePlan) removeFile(file *reusedFile) error {
	file.closeIndex()
	p.remainingSize.Add(-file.Size)
	return p.fileSystem.Remove(p.fileSystem.PathJoin(p.directory, file.Name))
}

func (f *reusedFile) closeIndex() {
	if f.index != nil {
		_ = f.index.file.Close() // It was only read.
		f.index.locations, f.index = nil, nil
	}
}

// close keeps the remaining files for the next session.
func (p *reusePlan) close() {
	for _, file := range p.files {
		file.closeIndex()
	}
}

// recordReader reads records from reused files. They are needed in nearly the order of each flush, so a few blocks serve most.
type recordReader struct {
	indexes []*recordIndex
	blocks  []cachedBlock
	// readCount orders the blocks by their last use.
	readCount int
}

type cachedBlock struct {
	index  *recordIndex
	offset uint32
	data   []byte
	usedAt int
}

// findRecord returns a nil index if no file has a record with hash.
func (r *recordReader) findRecord(hash uint64) (*recordIndex, recordLocation) {
	for position, index := range r.indexes {
		if location, found := index.locations[hash]; found {
			r.indexes[0], r.indexes[position] = index, r.indexes[0]
			return index, location
		}
	}
	return nil, recordLocation{}
}

// readRecord returns bytes that are valid until the next call.
func (r *recordReader) readRecord(index *recordIndex, location recordLocation) ([]byte, error) {
	const blockSize, maxBlockCount = 32 << 10, 32
	r.readCount++
	position := slices.IndexFunc(r.blocks, func(block cachedBlock) bool {
		return block.index == index && block.offset <= location.offset && location.offset+location.size <= block.offset+uint32(len(block.data))
	})
	if position < 0 {
		// The block that ends within this record belongs to the same flush, and is used up.
		position = slices.IndexFunc(r.blocks, func(block cachedBlock) bool {
			return block.index == index && block.offset <= location.offset && location.offset < block.offset+2*blockSize
		})
		if position < 0 && len(r.blocks) < maxBlockCount {
			position, r.blocks = len(r.blocks), append(r.blocks, cachedBlock{})
		} else if position < 0 {
			oldest := slices.MinFunc(r.blocks, func(a, b cachedBlock) int { return a.usedAt - b.usedAt })
			position = slices.IndexFunc(r.blocks, func(block cachedBlock) bool { return block.usedAt == oldest.usedAt })
		}
		size := int(max(location.size, blockSize))
		data := slices.Grow(r.blocks[position].data[:0], size)[:size]
		readSize, err := index.file.ReadAt(data, int64(location.offset))
		if readSize < int(location.size) {
			return nil, errors.Join(io.ErrUnexpectedEOF, err)
		}
		r.blocks[position] = cachedBlock{index: index, offset: location.offset, data: data[:readSize]}
	}
	block := &r.blocks[position]
	block.usedAt = r.readCount
	return block.data[location.offset-block.offset:][:location.size], nil
}
