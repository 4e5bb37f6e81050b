package backend

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// holeLasts is how long a job that was sized for a hole may wait for the backfill scheduler, which runs every 30 s by default.
const holeLasts = 3 * time.Minute

// freeTimes returns how long each idle node has until a waiting job is planned to start on it, longest first.
// Where Slurm hides others' jobs, it says of such a node only that it is planned.
func (b Backfill) freeTimes(ctx context.Context, now time.Time) ([]time.Duration, error) {
	nodes, err := b.nodes(ctx, "%N %T", "--Node", "--states=idle")
	if err != nil {
		return nil, err
	}
	plans, err := b.ask(ctx, "squeue", "--noheader", "--all", "--states=PENDING", "--format=%S %Y")
	next := map[string]time.Duration{}
	for line := range strings.Lines(plans) {
		start, list, _ := strings.Cut(strings.TrimSpace(line), " ")
		if seconds, err := strconv.ParseInt(start, 10, 64); err == nil {
			for _, node := range hostNames(list) {
				if other, ok := next[node]; !ok || time.Unix(seconds, 0).Sub(now) < other {
					next[node] = time.Unix(seconds, 0).Sub(now)
				}
			}
		}
	}
	free := map[string]time.Duration{}
	for _, line := range nodes {
		switch node, state, _ := strings.Cut(line, " "); {
		case state == "planned" || state == "idle" && next[node] != 0:
			free[node] = min(next[node]-holeLasts, b.Time).Truncate(time.Minute)
		case state == "idle":
			free[node] = b.Time
		}
	}
	times := slices.Sorted(maps.Values(free))
	slices.Reverse(times)
	return times, err
}

// holeTime is the length of the hole that has the most node-hours for a job of up to n nodes, or 0 if there is none.
func (b Backfill) holeTime(free []time.Duration, n int) (best time.Duration) {
	var most float64
	for nodes := b.Nodes.Least; nodes <= min(n, len(free)); nodes++ {
		if length := free[nodes-1]; length >= b.MinTime.Std() && length.Hours()*float64(nodes) > most {
			best, most = length, length.Hours()*float64(nodes)
		}
	}
	return best
}

var hostItem = regexp.MustCompile(`(?:[^,\[]|\[[^\]]*\])+`)

// hostNames expands a list like n[01-03,7],gpu1.
func hostNames(list string) (names []string) {
	for _, item := range hostItem.FindAllString(list, -1) {
		stem, rest, ranged := strings.Cut(item, "[")
		if !ranged {
			names = append(names, item)
			continue
		}
		spans, tail, _ := strings.Cut(rest, "]")
		for span := range strings.SplitSeq(spans, ",") {
			ends := strings.Split(span, "-")
			first, _ := strconv.Atoi(ends[0])
			last, _ := strconv.Atoi(ends[len(ends)-1])
			for i := first; i <= last; i++ {
				names = append(names, hostNames(fmt.Sprintf("%s%0*d%s", stem, len(ends[0]), i, tail))...)
			}
		}
	}
	return names
}
