package ledgerfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// NumberFormat says how a file spells amounts. The zero value takes only integers in the smallest unit, because "12.00" and "1,200" each have two readings.
type NumberFormat struct {
	// HasDecimals says that amounts are in a unit of 10^DecimalCount smallest ones, and may have groups of digits.
	HasDecimals  bool
	DecimalCount int
	// HasDecimalComma swaps the roles of the comma and the point.
	HasDecimalComma bool
}

var (
	// numberPattern matches an amount whose separators ParseAmount has made a comma and a point.
	numberPattern = regexp.MustCompile(`^([-+]?)(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$`)
	groupReplacer = strings.NewReplacer(" ", ",", "\u00a0", ",", "\u202f", ",", "'", ",", "’", ",", "−", "-")
	commaReplacer = strings.NewReplacer(",", ".", ".", ",")
)

// ParseAmount returns text in the smallest unit. It never rounds.
func (f NumberFormat) ParseAmount(text string) (int64, error) {
	if amount, err := strconv.ParseInt(text, 10, 64); err == nil && f.DecimalCount == 0 {
		return amount, nil
	}
	normalized := text
	if inner, isNegative := strings.CutPrefix(text, "("); isNegative && strings.HasSuffix(inner, ")") {
		normalized = "-" + strings.TrimSuffix(inner, ")")
	}
	if f.HasDecimalComma {
		normalized = commaReplacer.Replace(normalized)
	}
	parts := numberPattern.FindStringSubmatch(groupReplacer.Replace(normalized))
	switch {
	case !f.HasDecimals && (parts == nil || strings.ContainsAny(text, ",.")):
		return 0, fmt.Errorf("%.40q is not an integer in the smallest unit; for amounts such as 1,234.50 pass --decimals, and for 1.234,50 also --decimal-comma", text)
	case parts == nil:
		return 0, fmt.Errorf("%.40q is not a number such as 1,234.50, or with --decimal-comma 1.234,50; it may have no currency and no exponent", text)
	}
	fraction := strings.TrimRight(parts[3], "0")
	if len(fraction) > f.DecimalCount {
		return 0, fmt.Errorf("%.40q has more decimal places than --decimals=%d", text, f.DecimalCount)
	}
	amount, err := strconv.ParseInt(parts[1]+strings.ReplaceAll(parts[2], ",", "")+fraction+strings.Repeat("0", f.DecimalCount-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q exceeds a 64-bit integer", text)
	}
	return amount, nil
}

// TimeFormat says how a file spells times. The zero value takes ISO 8601 with a zone, and Unix times.
type TimeFormat struct {
	// Location is that of a time without a zone.
	Location *time.Location
	// DateOrder is "dmy" or "mdy", for a date that ends with its year.
	DateOrder string
}

var timePattern = regexp.MustCompile(`(?i)^(\d{1,4})[-/.](\d{1,2})[-/.](\d{1,4})(?:[T ,]+(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,](\d+))?)? ?([AP]M)?)? ?(Z|UTC|GMT|([-+]\d\d):?(\d\d)?)?$`)

// The groups of timePattern.
const (
	groupYear = iota + 1
	groupMonth
	groupDay
	groupHour
	groupMinute
	groupSecond
	groupFraction
	groupHalfDay
	groupZone
	groupZoneHours
	groupZoneMinutes
)

// ParseTime returns the Unix time in milliseconds.
func (f TimeFormat) ParseTime(text string) (int64, error) {
	const secondsDigitCount, millisecondsDigitCount = 10, 13
	if len(text) == secondsDigitCount || len(text) == millisecondsDigitCount {
		if count, err := strconv.ParseUint(text, 10, 63); err == nil && len(text) == secondsDigitCount {
			return int64(count) * 1000, nil
		} else if err == nil {
			return int64(count), nil
		}
	}
	// These two are the forms of an export and of PostgreSQL, for which the pattern would take most of an import's time.
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05-07"} {
		if len(text) > secondsDigitCount && text[secondsDigitCount] == layout[secondsDigitCount] {
			if parsed, err := time.Parse(layout, text); err == nil {
				return parsed.UnixMilli(), nil
			}
		}
	}
	parts := timePattern.FindStringSubmatch(text)
	switch {
	case parts == nil || len(parts[groupYear]) != 4 && len(parts[groupDay]) != 4:
		return 0, fmt.Errorf("%.40q is not a time such as 2027-01-31 14:30:00+01, a date with four digits for its year, or a Unix time in seconds or milliseconds", text)
	case len(parts[groupYear]) == 4:
	case f.DateOrder == "dmy":
		parts[groupYear], parts[groupDay] = parts[groupDay], parts[groupYear]
	case f.DateOrder == "mdy":
		parts[groupYear], parts[groupMonth], parts[groupDay] = parts[groupDay], parts[groupYear], parts[groupMonth]
	default:
		return 0, fmt.Errorf("%.40q may start with the day or the month; pass --date-order dmy or mdy", text)
	}
	return f.buildTime(text, parts)
}

func (f TimeFormat) buildTime(text string, parts []string) (int64, error) {
	getNumber := func(group int) int {
		number, _ := strconv.Atoi(parts[group]) // An absent group counts as 0.
		return number
	}
	location, hour := f.Location, getNumber(groupHour)
	if parts[groupZone] != "" {
		minutes, _ := strconv.Atoi(parts[groupZoneHours][:min(1, len(parts[groupZoneHours]))] + cmp.Or(parts[groupZoneMinutes], "0"))
		location = time.FixedZone("", (getNumber(groupZoneHours)*60+minutes)*60)
	} else if location == nil {
		return 0, fmt.Errorf("%.40q has no time zone; pass --time-zone, such as UTC or Europe/Berlin", text)
	}
	if parts[groupHalfDay] != "" && hour <= 12 {
		if hour %= 12; strings.EqualFold(parts[groupHalfDay], "PM") {
			hour += 12
		}
	}
	parts[groupFraction] = (parts[groupFraction] + "000")[:3]
	parsed := time.Date(getNumber(groupYear), time.Month(getNumber(groupMonth)), getNumber(groupDay), hour, getNumber(groupMinute), getNumber(groupSecond), 0, location)
	if int(parsed.Month()) != getNumber(groupMonth) || parsed.Day() != getNumber(groupDay) || parsed.Hour() != hour || parsed.Minute() != getNumber(groupMinute) {
		return 0, fmt.Errorf("%.40q does not exist; check --date-order and --time-zone", text)
	}
	for _, shift := range []time.Duration{-time.Hour, -30 * time.Minute, 30 * time.Minute, time.Hour} {
		if other := parsed.Add(shift); other.Hour() == hour && other.Minute() == parsed.Minute() {
			return 0, fmt.Errorf("%.40q occurs twice in time_zone=%s, when its clocks go back; add the offset, such as %s", text, location, parsed.Format("-07:00"))
		}
	}
	return parsed.UnixMilli() + int64(getNumber(groupFraction)), nil
}
