package changefeed

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

func TestStagedWrites(t *testing.T) {
	staged := writeset.Write{Kind: writeset.Delete, Key: []byte("staged")}.Append(nil)
	for name, testCase := range map[string]struct {
		firstPart     gtid.Sequence
		after         *gtid.GTID
		expected      string
		expectedError error
	}{
		"before the parts":            {21, &gtid.GTID{Epoch: 3, Sequence: 20}, "3:22 between 3:24 staged own 3:25 later", nil},
		"between the parts":           {21, &gtid.GTID{Epoch: 3, Sequence: 22}, "3:24 staged own 3:25 later", nil},
		"after a purged part":         {9, &gtid.GTID{Epoch: 3, Sequence: 22}, "", ErrPurged},
		"oldest, after a purged part": {9, nil, "3:25 later", nil},
	} {
		log, builders := newLog(t), make([]writeset.Builder, 4)
		if builders[0].Stage(0, staged[:4]); testCase.firstPart <= log.Base() {
			builders[0].Reset()
		}
		builders[1].Delete([]byte("between"))
		builders[2].Stage(4, staged[4:])
		builders[3].ApplyStaged(testCase.firstPart, len(staged))
		builders[3].Delete([]byte("own"))
		builders[3].EndTransaction()
		builders[3].Delete([]byte("later"))
		for _, builder := range builders {
			builder.EndTransaction()
			header := frame.Header{Kind: frame.KindTransactions, Epoch: 3, Count: builder.Count()}
			if err := errors.Join(log.Append(frame.Build(log.Last(), header, builder.Bytes())), log.Sync()); err != nil {
				t.Fatal(err)
			}
		}
		batch, err := Read(log, log.Last().Sequence, Request{After: testCase.after, MaxCount: 99, MaxSize: 9999})
		var words []string
		for _, match := range regexp.MustCompile(`"(?:token":"0:|key":")([^"]+)`).FindAllSubmatch(batch.Lines, -1) {
			words = append(words, string(match[1]))
		}
		if actual := strings.Join(words, " "); actual != testCase.expected || !errors.Is(err, testCase.expectedError) {
			t.Errorf("%s: feed=%q error=%v; expected %q and %v", name, actual, err, testCase.expected, testCase.expectedError)
		}
	}
}
