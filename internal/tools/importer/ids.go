package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"example.com/cascade/internal/serving/command"
)

// numberIDPattern matches what a program makes of an id that it takes for a number: 1.54182E+18, 1001.0 or 1,234,567.
var numberIDPattern = regexp.MustCompile(`^(\d[.,]\d+[eE]\+?\d{1,3}|\d[eE]\+\d{1,3}|\d+[.,]0+|[1-9]\d{0,2}(,\d{3})+)$`)

func (i *importer) checkID(id string) error {
	switch {
	case id == "":
		return errors.New("key is empty")
	case len(id) > command.MaxKeySize:
		return fmt.Errorf("key has size=%d, and the limit is %d bytes", len(id), command.MaxKeySize)
	case !i.IsVerbatim && strings.ContainsAny(id, ".,+") && numberIDPattern.MatchString(id):
		return fmt.Errorf("key=%q has lost digits or gained some in a spreadsheet; format that column as text, or pass --verbatim if the key is right", id)
	default:
		return nil
	}
}

// roundingDetector recognizes a column of long numeric ids of which a spreadsheet has kept 15 digits, and written zeros for the rest.
type roundingDetector struct {
	// zeroCount counts those zeros. hasExactID says that some id has another digit there.
	zeroCount  int
	hasExactID bool
	example    string
}

func (d *roundingDetector) addID(id string) {
	const keptDigitCount = 15
	if d.hasExactID || len(id) <= keptDigitCount || strings.Trim(id, "0123456789") != "" {
		return
	}
	d.zeroCount, d.hasExactID, d.example = d.zeroCount+len(id)-keptDigitCount, strings.Trim(id[keptDigitCount:], "0") != "", id
}

func (d *roundingDetector) checkIDs() error {
	const minZeroCount = 3 // Exact ids end so by chance in one file of 1,000.
	if d.hasExactID || d.zeroCount < minZeroCount {
		return nil
	}
	return fmt.Errorf("every long key, such as %q, has only zeros after 15 digits, as a spreadsheet rounds it; format that column as text, or pass --verbatim if the keys are right", d.example)
}
