package command

// matchGlob reports whether text matches a pattern with *, ?, [class] and
// backslash escapes. Unlike path.Match it works on bytes and gives / no meaning.
// Only the latest * is ever retried, so the cost is at most len(pattern) * len(text).
// It subtracts that from remainingSteps, and gives up with any result once those are negative.
func matchGlob(pattern, text []byte, remainingSteps *int) bool {
	var patternAfterStar, textAtStar []byte
	hasStar := false
	for len(text) > 0 && *remainingSteps >= 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			*remainingSteps--
			hasStar, patternAfterStar, textAtStar = true, pattern, text
			continue
		}
		rest, ok := matchCharacter(pattern, text[0])
		if *remainingSteps -= max(len(pattern)-len(rest), 1); ok {
			pattern, text = rest, text[1:]
			continue
		}
		if !hasStar {
			return false
		}
		textAtStar = textAtStar[1:]
		pattern, text = patternAfterStar, textAtStar
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchCharacter matches the first item of pattern, which is not *, and returns the remaining pattern.
func matchCharacter(pattern []byte, character byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	default:
		return pattern[1:], pattern[0] == character
	}
}

// matchClass takes the pattern after "[". An unterminated class ends with the pattern.
func matchClass(pattern []byte, character byte) (rest []byte, ok bool) {
	isNegated := len(pattern) > 0 && pattern[0] == '^'
	if isNegated {
		pattern = pattern[1:]
	}
	isMember := false
	for len(pattern) > 0 && pattern[0] != ']' {
		low, high, width := pattern[0], pattern[0], 1
		switch {
		case pattern[0] == '\\' && len(pattern) > 1:
			low, high, width = pattern[1], pattern[1], 2
		case len(pattern) > 2 && pattern[1] == '-':
			low, high, width = min(pattern[0], pattern[2]), max(pattern[0], pattern[2]), 3
		}
		isMember = isMember || low <= character && character <= high
		pattern = pattern[width:]
	}
	return pattern[min(len(pattern), 1):], isMember != isNegated
}
