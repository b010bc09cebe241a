package storage

// DamageFound receives a value after any operation has found damage.
func (e *Engine) DamageFound() <-chan struct{} { return e.files.damageFound }

// Damage returns the known damage of one live file, or nil. Reads of damaged
// bytes fail, and compactions leave them alone. Everything else continues.
func (e *Engine) Damage() error {
	if err := e.files.catalogDamage.Load(); err != nil {
		return *err
	}
	if e.files.damageCount.Load() > 0 {
		for _, file := range e.current.Load().disk.listFiles() {
			if err := file.getDamage(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *fileStore) reportCatalogDamage(err error) {
	if s.catalogDamage.CompareAndSwap(nil, &err) {
		s.announceDamage(err)
	}
}

// reportContradiction is reportCorruption for a file whose checksums are right, so that Repair cannot help.
func (f *dataFile) reportContradiction(format string, args ...any) error {
	err := f.reportCorruption(format, args...)
	f.store.reportCatalogDamage(err)
	return err
}

func (f *dataFile) markDamaged(err error) {
	if f.damage.CompareAndSwap(nil, &err) {
		f.store.announceDamage(err)
	}
}

func (f *dataFile) getDamage() error {
	if err := f.damage.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *fileStore) announceDamage(err error) {
	s.logger.Error("storage is damaged", "error", err)
	s.damageCount.Add(1)
	s.damageFound.Notify()
}
