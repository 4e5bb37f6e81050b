package cli

import (
	"strconv"
	"strings"
)

// parseSample reads --sample. All is 0, as in the API. A bare 1 could mean 1% or all, and is refused.
func parseSample(text string) (float64, error) {
	if text == "" {
		return 0, nil
	}
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	share, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if isPercent {
		share /= 100
	}
	if isPercent && share == 1 {
		return 0, nil
	} else if err == nil && share > 0 && share < 1 {
		return share, nil
	}
	return 0, usagef("--sample %q: want a share such as 1%% or 0.01, above 0 and at most 100%%", text)
}
