package executor

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

// expireAll asks for the expiry of every record, and lets the scans and corrections end.
func (f *holdFixture) expireAll() {
	f.executor.AdvanceHorizons(writeset.Horizons{Sequence: f.executor.Progress().Last, Time: writeset.KeyTime(time.Now().UnixMilli())}, math.MaxInt64)
	time.Sleep(200 * time.Millisecond)
}

func TestLiveHoldDoesNotExpire(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.expireAll()
		f.expectPrefix("HOLD {a}short {a}x 1 TIMEOUT 1", "[ok")
		f.expectPrefix("HOLD {a}long {a}x 1 TIMEOUT 3600000", "[ok")
		time.Sleep(maxHoldDelay)
		f.expireAll()
		f.expectPrefix("RELEASE {a}short", "-NOHOLD")
		f.expectPrefix("HGET {a}long status", "held")
		f.promote(2)
		f.expireAll()
		f.expectPrefix("RELEASE {a}long", "[ok")
		f.expireAll()
		f.expectPrefix("RELEASE {a}long", "-NOHOLD")
	})
}

func TestLiveHoldLimitsTimeHorizon(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		f.executor.settings.RequiresTimedKeys = true
		f.promote(2)
		f.expireAll()
		time.Sleep(time.Minute)
		var keys []string
		for _, age := range []time.Duration{20 * time.Second, 10 * time.Second} {
			keyTime := time.Now().Add(-age).UnixMilli()
			keys = append(keys, fmt.Sprintf("{a}%08x-%04x-7000-8000-000000000000", keyTime>>16, keyTime&0xffff))
			f.expectPrefix("HOLD "+keys[len(keys)-1]+" {a}x 1 TIMEOUT 3600000", "[ok")
		}
		f.expireAll()
		f.expectPrefix("RELEASE "+keys[0], "[ok")
		f.promote(3)
		f.expireAll()
		f.expectPrefix("RELEASE "+keys[1], "[ok")
	})
}

// Release 0.5.0 has stored only the amount of each bucket, and has expired the record of one of two live holds.
func TestAmountOfExpiredLiveHoldIsFreed(t *testing.T) {
	runWithAccount(t, shard.FormatVersion6, func(f *holdFixture) {
		const bucketPrefix = 0x31
		for _, request := range []string{"HOLD {a}lost {a}x 4", "HOLD {a}released {a}x 1", "HOLD {a}kept {a}x 2"} {
			f.expectPrefix(request+" TIMEOUT 3600000", "[ok")
		}
		f.expectPrefix("RELEASE {a}released", "[ok")
		var old writeset.Builder
		old.ExpireRecord([]byte("{a}lost"))
		_ = f.Engine.IterateElements([]byte{bucketPrefix}, []byte{bucketPrefix + 1}, false, func(key, value []byte) bool {
			old.PutElement(key, value[:1])
			return true
		})
		old.EndTransaction()
		f.Depose()
		synctest.Wait()
		f.Update(func(progress *shard.Progress) {
			progress.Last++
			f.Engine.Apply(gtid.GTID{Epoch: 1, Sequence: progress.Last}, old.Bytes())
		})
		f.promote(2)
		f.expectPrefix("HOLD {a}new {a}x 1 TIMEOUT 3600000", "[ok")
		f.expectPrefix("ACCOUNT.GET {a}x", "[balance 0 held 7")
		f.expireAll()
		f.expectPrefix("ACCOUNT.GET {a}x", "[balance 0 held 3")
		f.promote(3)
		f.expireAll()
		f.expectPrefix("RELEASE {a}kept", "[ok")
		f.expectPrefix("RELEASE {a}new", "[ok")
		f.expectPrefix("ACCOUNT.GET {a}x", "[balance 0 held 0")
	})
}
