package datadir

import "example.com/cascade/internal/model/shard"

// FormatVersion returns the highest version that the directory's contents may use.
func (d *Directory) FormatVersion() shard.FormatVersion {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.record.State.FormatVersion, shard.FormatVersion1)
}

// RaiseFormatVersion durably records that the directory may hold data of
// version. From then on, a build that lacks that version refuses to open it.
func (d *Directory) RaiseFormatVersion(version shard.FormatVersion) error {
	if version <= d.FormatVersion() {
		return nil // Without waiting for another write.
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	record := d.record
	record.State.FormatVersion = version
	return d.saveRecord(record)
}
