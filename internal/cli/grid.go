package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newGridCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Show the regions, sites, pilots, links and caches",
		Args:  wantArgs(0, 0),
	}
	asJSON := jsonFlag(cmd)
	check := cmd.Flags().Bool("check", false, "print only what is wrong, such as a quorum with no margin or an output with one copy, and exit 1 if anything is")
	deep := cmd.Flags().Bool("deep", false, "check, and wait for every store to read all its copies, however large it is")
	report := addReportFlags(cmd)
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		if report.wanted {
			return report.print(cmd, c, *asJSON)
		} else if report.from != 0 || report.to != 0 {
			return usagef("--from and --to go with --report")
		}
		var grid *api.GridState
		var err error
		*check = *check || *deep
		if *check {
			grid, err = checkGrid(cmd, c, *deep)
		} else {
			grid, err = c.Overview.Grid(cmd.Context(), new(api.GridRequest))
		}
		if *check && connect.CodeOf(err) == connect.CodeUnavailable && connect.IsWireError(err) {
			fmt.Fprintln(cmd.OutOrStdout(), "matchmakers answer, but none leads, so nothing can be submitted or committed: see `tess admin quorum`")
			return errors.New(errorText(err)) // a finding, and not a reason to ask again later
		} else if err != nil {
			return err
		}
		switch {
		case *asJSON:
			err = printJSON(cmd.OutOrStdout(), grid)
		case *check && len(grid.GetProblems()) == 0:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "ok")
		case *check:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(grid.GetProblems(), "\n"))
		default:
			err = printGrid(newTable(cmd.OutOrStdout()), grid)
		}
		if !*asJSON {
			warn(cmd, grid.GetWarnings())
		}
		if n := len(grid.GetProblems()); err == nil && *check && n > 0 {
			return fmt.Errorf("the grid has %s", counted(n, "problem"))
		}
		return err
	})
}

// hitRate is the share of the bytes served that did not have to cross the link.
func hitRate(origin, served int64) string { return percent(max(served-origin, 0), served) }

func printGrid(out *table, grid *api.GridState) error {
	out.row("REGION", "PILOTS", "CORES", "COMPUTING", "STALLED", "LINK", "CACHE", "FETCHED", "SERVED", "HIT RATE")
	for _, r := range grid.GetRegions() {
		link := humanBytes(int64(r.GetLinkBytesPerS())) + "/s"
		if capacity := r.GetLinkCapacityBytesPerS(); capacity > 0 {
			link += " of " + humanBytes(int64(capacity)) + "/s"
		}
		out.row(r.GetName(), r.GetPilots(), r.GetCores(), r.GetCoresComputing(), r.GetCoresStalled(), link,
			humanBytes(r.GetCacheUsedBytes())+" of "+humanBytes(r.GetCacheBytes()),
			humanBytes(r.GetOriginBytes()), humanBytes(r.GetServedBytes()), hitRate(r.GetOriginBytes(), r.GetServedBytes()))
	}
	out.row()
	out.row("SITE", "REGION", "PILOTS", "CORES", "BUSY", "UNISOLATED", "VERSIONS", "PROBLEM")
	for _, s := range grid.GetSites() {
		problem := s.GetProblem()
		if s.GetDraining() {
			problem = strings.TrimSuffix("draining; "+problem, "; ")
		}
		versions := strings.Join(slices.Sorted(maps.Keys(s.GetVersions())), ", ")
		out.row(s.GetName(), s.GetRegion(), s.GetPilots(), s.GetCores(), s.GetCoresBusy(), s.GetUnisolated(), versions, problem)
	}
	out.row()
	out.row("SERVER", "ROLE", "REGION", "ADDRESS", "STATE", "USED", "VERSION")
	for _, n := range grid.GetNodes() {
		node, state, used := n.GetNode(), strings.Replace(grid.Standing(n), "down", "DOWN", 1), ""
		if bytes := n.GetStatus().GetUsedBytes(); bytes > 0 {
			used = humanBytes(bytes)
		}
		out.row(node.GetName(), node.GetRole().Word(), node.GetRegion(), node.GetAddress(), state, used, n.GetStatus().GetVersion())
	}
	for i, s := range slices.DeleteFunc(slices.Clone(grid.GetSites()), func(s *api.SiteState) bool { return len(s.GetLost()) == 0 }) {
		if i == 0 {
			out.row()
			out.row("LOST PILOT", "HOST", "SITE", "LAST HEARD", "JOBS")
		}
		for _, p := range s.GetLost() {
			out.row(p.GetName(), p.GetHost(), s.GetName(), humanTime(p.GetHeardMs()), p.GetAttempts())
		}
	}
	for _, s := range grid.GetSites() {
		for _, down := range s.GetDowntimes() {
			out.row("At " + s.GetName() + ", " + down.Words())
		}
	}
	for i, problem := range grid.GetProblems() {
		if i == 0 {
			out.row()
		}
		out.row("Problem: " + problem)
	}
	return out.flush()
}
