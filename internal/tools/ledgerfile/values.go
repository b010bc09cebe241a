package ledgerfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // The machine may have no zones.
)

// NumberFormat says how a file spells amounts. The zero value takes only integers in the smallest unit, because "12.00" and "1,200" each have two readings.
type NumberFormat struct {
	// HasDecimals says that amounts are in a unit of 10^DecimalCount smallest ones, and may have groups of digits.
	HasDecimals  bool
	DecimalCount int
	// HasDecimalComma swaps the roles of the comma and the point.
	HasDecimalComma bool
	// HasDecimalPoint confirms the default roles, for the amounts that are as plausible with the others.
	HasDecimalPoint bool
}

var (
	// numberPattern matches an amount whose separators ParseAmount has made a comma and a point.
	numberPattern = regexp.MustCompile(`^([-+]?)(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$`)
	// oneSeparatorPattern matches an amount whose separator may precede a group of digits or a fraction.
	oneSeparatorPattern = regexp.MustCompile(`^[-+−]?[1-9]\d{0,2}[.,]\d{3}$`)
	groupReplacer       = strings.NewReplacer(" ", ",", "\u00a0", ",", "\u202f", ",", "'", ",", "’", ",", "−", "-")
	commaReplacer       = strings.NewReplacer(",", ".", ".", ",")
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
	case f.hasTwoReadings(normalized):
		return 0, fmt.Errorf("%.40q may have thousands or a fraction of three digits; pass --decimal-point or --decimal-comma", text)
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

// hasTwoReadings reports whether text is like 1.200 in a unit of cents, or like 1,200 in a unit that has three decimal places.
func (f NumberFormat) hasTwoReadings(text string) bool {
	const groupSize = 3
	unusualSeparator := "."
	if f.DecimalCount >= groupSize {
		unusualSeparator = ","
	}
	return !f.HasDecimalPoint && !f.HasDecimalComma && strings.LastIndex(text, unusualSeparator) == len(text)-groupSize-1 && oneSeparatorPattern.MatchString(text)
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

// ParseTime keeps the precision of text, up to nanoseconds.
func (f TimeFormat) ParseTime(text string) (time.Time, error) {
	const secondsDigitCount, millisecondsDigitCount = 10, 13
	if len(text) == secondsDigitCount || len(text) == millisecondsDigitCount {
		if count, err := strconv.ParseUint(text, 10, 63); err == nil && len(text) == secondsDigitCount {
			return time.Unix(int64(count), 0), nil
		} else if err == nil {
			return time.UnixMilli(int64(count)), nil
		}
	}
	// These two are the forms of an export and of PostgreSQL, for which the pattern would take most of an import's time.
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05-07"} {
		if len(text) > secondsDigitCount && text[secondsDigitCount] == layout[secondsDigitCount] {
			if parsed, err := time.Parse(layout, text); err == nil {
				return parsed, nil
			}
		}
	}
	parts := timePattern.FindStringSubmatch(text)
	switch {
	case parts == nil || len(parts[groupYear]) == 3 || len(parts[groupYear]) != 4 && len(parts[groupDay])%2 != 0:
		return time.Time{}, fmt.Errorf("%.40q is not a time such as 2027-01-31 14:30:00+01, a date such as 31.01.2027, or a Unix time in seconds or milliseconds", text)
	case len(parts[groupYear]) == 4:
	case f.DateOrder == "dmy":
		parts[groupYear], parts[groupDay] = parts[groupDay], parts[groupYear]
	case f.DateOrder == "mdy":
		parts[groupYear], parts[groupMonth], parts[groupDay] = parts[groupDay], parts[groupYear], parts[groupMonth]
	default:
		return time.Time{}, fmt.Errorf("%.40q may start with the day or the month; pass --date-order dmy or mdy", text)
	}
	if year := parts[groupYear]; len(year) == 2 && year < "70" { // A payment's time is after 1970, so its century has one reading.
		parts[groupYear] = "20" + year
	} else if len(year) == 2 {
		parts[groupYear] = "19" + year
	}
	return f.buildTime(text, parts)
}

// findStartOfDay returns the first instant of the date of noon. Some zones skip or repeat midnight.
func findStartOfDay(noon time.Time) time.Time {
	const step = 15 * time.Minute
	start := noon.Add(-10 * time.Hour)
	for start.Add(-step).Day() == noon.Day() {
		start = start.Add(-step)
	}
	return start
}

func (f TimeFormat) buildTime(text string, parts []string) (time.Time, error) {
	getNumber := func(group int) int {
		number, _ := strconv.Atoi(parts[group]) // An absent group counts as 0.
		return number
	}
	location, hour := f.Location, getNumber(groupHour)
	if parts[groupZone] != "" {
		minutes, _ := strconv.Atoi(parts[groupZoneHours][:min(1, len(parts[groupZoneHours]))] + cmp.Or(parts[groupZoneMinutes], "0"))
		location = time.FixedZone("", (getNumber(groupZoneHours)*60+minutes)*60)
	} else if location == nil {
		return time.Time{}, fmt.Errorf("%.40q has no time zone; pass --time-zone, such as UTC or Europe/Berlin", text)
	}
	if parts[groupHalfDay] != "" && hour <= 12 {
		if hour %= 12; strings.EqualFold(parts[groupHalfDay], "PM") {
			hour += 12
		}
	}
	const noonHour, fractionDigitCount = 12, 9
	isDateOnly := parts[groupHour] == ""
	if parts[groupFraction] = (parts[groupFraction] + strings.Repeat("0", fractionDigitCount))[:fractionDigitCount]; isDateOnly {
		hour = noonHour
	}
	parsed := time.Date(getNumber(groupYear), time.Month(getNumber(groupMonth)), getNumber(groupDay), hour, getNumber(groupMinute), getNumber(groupSecond), getNumber(groupFraction), location)
	if int(parsed.Month()) != getNumber(groupMonth) || parsed.Day() != getNumber(groupDay) || parsed.Hour() != hour || parsed.Minute() != getNumber(groupMinute) {
		return time.Time{}, fmt.Errorf("%.40q does not exist; check --date-order and --time-zone", text)
	}
	if isDateOnly {
		return findStartOfDay(parsed), nil
	}
	for _, shift := range []time.Duration{-time.Hour, -30 * time.Minute, 30 * time.Minute, time.Hour} {
		if other := parsed.Add(shift); other.Hour() == hour && other.Minute() == parsed.Minute() {
			return time.Time{}, fmt.Errorf("%.40q occurs twice in time_zone=%s, when its clocks go back; add the offset, such as %s", text, location, parsed.Format("-07:00"))
		}
	}
	return parsed, nil
}
