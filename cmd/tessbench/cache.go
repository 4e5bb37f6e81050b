package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/cachebench"
	"example.org/tess/internal/syntax/units"
)

func newCacheCommand() *cobra.Command {
	o := cachebench.Options{Duration: 3 * time.Second, DataBytes: 2 << 30, LargeBytes: 20e9}
	s := &o.Stampede
	*s = cachebench.Stampede{FileBytes: 16 << 20, ReadBytes: 64 << 10, CacheBytes: 4 << 30, Patience: 2 * time.Minute}
	cmd := &cobra.Command{
		Use:   "cache [PART...]",
		Short: "Measure the cache, beside XCache and nginx",
		Long: `Measure the cache. The parts are:

  serve  whole files and ranges from memory, beside the peers (the default)
  fill   one reader of cold files, over a link with a 150 ms round trip; run it under unshare -rn
  stage  the share of such a link that staging uses, with the matchmaker beyond it too
  disk   files that are not in memory, beside the disk's own speed
  start  the restart of a cache that holds many files
  crowd  2,000 readers of one file
  large  a job on one large file, staged and streamed; needs curl, and twice the file's size on disk
  limits pilots that all miss at once, with what the cache and the origin use, and whether they recover

The peers' scripts install what they lack; set XROOTD_PREFIX and NGINX_BIN to use what is there.`,
	}
	f := cmd.Flags()
	f.StringSliceVar(&o.Servers, "servers", cachebench.Servers(), "the caches that serve compares")
	f.StringVar(&o.Scripts, "scripts", "peers", "the `folder` with the peers' scripts")
	f.StringVar(&o.Tess, "tess", "", "the tess `binary` (default: built from this checkout)")
	f.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` on the disk to measure, which any user can enter")
	f.IntVar(&o.Cores, "cores", 4, "cores for each server; the load gets the others")
	f.IntVar(&o.Readers, "readers", 64, "readers at once, in serve")
	f.IntVar(&o.Repeats, "repeats", 3, "runs of each measurement")
	f.Var((*units.Duration)(&o.Duration), "duration", "the length of a run, in serve and crowd")
	f.Var((*units.Size)(&o.DataBytes), "data", "the size of the data, in serve and disk")
	f.Float64SliceVar(&o.LinkRates, "link-rates", []float64{1e6, 125e6}, "the links of fill and stage, in bytes a second")
	f.StringVar(&o.Congestion, "congestion", "cubic", "TCP's congestion control `algorithm`, in fill and stage")
	f.IntVar(&o.Files, "files", 1_000_000, "files in the cache, in start")
	f.Var((*units.Size)(&o.LargeBytes), "large", "the size of the file, in large")
	f.IntVar(&s.Pilots, "pilots", 16_000, "pilots, in limits; each takes one of this process's open files")
	f.IntVar(&s.Reads, "reads", 4, "reads by each of them")
	f.Var((*units.Size)(&s.ReadBytes), "read-size", "the size of each read")
	f.IntVar(&s.Files, "hot-files", 64, "the files that they read")
	f.Var((*units.Size)(&s.FileBytes), "file-size", "the size of each of those")
	f.Float64Var(&s.Skew, "skew", 1.1, "the exponent of the files' popularity; 1 or less for none")
	f.IntVar(&s.Regions, "regions", 1, "the pilots' regions, with one cache each")
	f.Var((*units.Size)(&s.CacheBytes), "cache-size", "the size of each cache")
	f.Float64Var(&s.Link, "link", 0, "the cap on each region's link, in bytes a second")
	f.Uint64Var(&s.OpenFiles, "open-files", 0, "the limit of the first cache and of the origin (default: this process's)")
	f.StringVar(&s.Kill, "kill", "", "kill the first cache or the origin, at the peak: `cache` or origin")
	f.Var((*units.Duration)(&s.Patience), "patience", "how long the pilots may take")
	asJSON := f.Bool("json", false, "print each figure as a line of JSON")
	cmd.RunE = func(cmd *cobra.Command, parts []string) (err error) {
		o.Parts = parts
		if len(parts) == 0 {
			o.Parts = []string{"serve"}
		}
		if o.Tess, err = tessBinary(cmd.Context(), o.Tess); err != nil {
			return err
		}
		return cachebench.Run(cmd.Context(), o, func(figure cachebench.Figure) {
			if *asJSON {
				_ = json.NewEncoder(cmd.OutOrStdout()).Encode(figure) // a closed output ends the process
			} else {
				fmt.Fprintln(cmd.OutOrStdout(), figure)
			}
		})
	}
	return cmd
}
