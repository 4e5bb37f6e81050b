// Package earlier keeps what each step of a job has made in the job's object, and takes that up for a later job.
//
// The object then has hidden members: an index, and those outputs of steps that a merge has replaced. The others are
// stored once, as the job's outputs, and what a step printed is a part of the job's logs.
package earlier

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

const (
	indexName    = parcel.HiddenFolder + "index"
	indexVersion = 1
)

type index struct {
	Version int       `json:"version"`
	Runs    []keptRun `json:"runs"` // all of the job's, in order
}

type keptRun struct {
	saves.Finished
	Files []keptFile `json:"files,omitempty"`
}

type keptFile struct {
	Name   string `json:"name"`
	Member string `json:"member"`
}

// Keep returns the hidden files of a job's object. output gives the name that a run's file has among the job's outputs,
// or "" if it is not one of them.
func Keep(runs []saves.Finished, output func(run int, name string) string) ([]outputs.File, error) {
	var hidden []outputs.File
	all := index{Version: indexVersion}
	var site []saves.SiteFiles
	for i, done := range runs {
		run := keptRun{Finished: done}
		run.Reused, run.Site = nil, Unlike(done.Site, site)
		site = append(site, run.Site...)
		for _, f := range done.Outputs {
			kept := keptFile{f.Name, output(i, f.Name)}
			if kept.Member == "" { // a bare number, which no pattern for outputs fits if a client of release 0.6 fetches it
				kept.Member = parcel.HiddenFolder + strconv.Itoa(len(hidden))
				f.Name = kept.Member
				hidden = append(hidden, f)
			}
			run.Files = append(run.Files, kept)
		}
		all.Runs = append(all.Runs, run)
	}
	list := outputs.File{Name: indexName}
	var err error
	list.Data, err = json.Marshal(all)
	list.Size = int64(len(list.Data))
	return append(hidden, list), err
}

// Clashes reports whether some output would be taken for a hidden file, or stand in the way of one.
func Clashes(files []outputs.File) bool {
	return slices.ContainsFunc(files, func(f outputs.File) bool { return strings.HasPrefix(f.Name+"/", parcel.HiddenFolder) })
}
