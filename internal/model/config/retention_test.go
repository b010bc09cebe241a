package config

import (
	"strings"
	"testing"
	"time"
)

func TestRetentionText(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{
		"0": 0, "90d": 90 * day, "1.5d": 36 * time.Hour, "2160h": 90 * day, "180s": 3 * time.Minute, "1h30m": 90 * time.Minute, "3m0s": 3 * time.Minute,
	} {
		var parsed, reparsed Retention
		err := parsed.UnmarshalText([]byte(text))
		if err != nil || parsed != Retention(expected) || reparsed.UnmarshalText([]byte(parsed.String())) != nil || reparsed != parsed {
			t.Errorf("text=%q gives %v, then %v, with error=%v; expected %v", text, parsed, reparsed, err, expected)
		}
	}
	for text, expected := range map[string]string{
		"3m": "months", "3M": "months", "1.5m": "months",
		"": "90d", "90": "90d", "3mo": "90d", "-1d": "90d", "1m1d": "90d", "1,5d": "90d", "213504d": "90d", "1e3d": "90d",
	} {
		if err := new(Retention).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("text=%q gives error=%v, expected one that mentions %q", text, err, expected)
		}
	}
}
