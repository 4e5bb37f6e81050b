package rucio

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
)

// mostFiles bounds the memory of one request.
const mostFiles = 2_000_000

// A record is what Rucio says of a file.
type record struct {
	Scope, Name, Adler32 string
	Bytes                *int64
	PFNs                 map[string]struct{ Type string } // its replicas, by URL
}

// Files lists the files of some datasets, containers or files, each named as SCOPE:NAME. A file that several have is listed for each.
func (c *Catalogue) Files(ctx context.Context, names []string) (all []*api.RucioFile, _ error) {
	s, err := c.login(ctx)
	if err != nil {
		return nil, fmt.Errorf("log in: %w", err)
	}
	for _, typed := range names {
		scope, name, _ := strings.Cut(typed, ":")
		if scope == "" || name == "" || strings.Contains(scope, "/") || strings.Contains("/"+scope+"/"+name+"/", "/../") {
			return nil, refuse("%.300q is not of the form rucio:SCOPE:NAME", "rucio:"+typed)
		}
		files, err := s.contents(ctx, "/dids/"+url.QueryEscape(scope)+"/"+url.QueryEscape(name), mostFiles-len(all))
		if err == nil {
			err = s.locate(ctx, scope, name, files)
		}
		if err != nil {
			return nil, fmt.Errorf("%.300q: %w", typed, err)
		}
		all = slices.AppendSeq(all, maps.Values(files))
	}
	return all, nil
}

// contents returns a collection's files, by name, each as nil. A stream that the server breaks off between two lines can look whole,
// so they are counted by a question of their own. That counts a file once for each of a container's datasets that has it.
func (s session) contents(ctx context.Context, resource string, room int) (map[string]*api.RucioFile, error) {
	counted, listed := -1, 0
	err := each(ctx, s, resource+"/status?dynamic_depth=FILE", nil, func(status struct{ Length int }) error {
		counted = status.Length
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case counted < 0:
		return nil, errors.New("its status came back empty")
	case counted == 0:
		return nil, refuse("it has no files")
	case counted > room:
		return nil, refuse("one request may have at most %d files: add them from a replica dump, with --from", mostFiles)
	}
	files := make(map[string]*api.RucioFile, counted)
	err = each(ctx, s, resource+"/files", nil, func(r record) error {
		if files[r.Scope+":"+r.Name], listed = nil, listed+1; len(files) > counted {
			return fmt.Errorf("it has grown past %d files meanwhile", counted)
		}
		return nil
	})
	if err == nil && listed < counted {
		err = fmt.Errorf("it has %d files by Rucio's count, and only %d were listed", counted, listed)
	}
	return files, err
}

// locate fills in the files. Rucio answers for those with no replica too.
func (s session) locate(ctx context.Context, scope, name string, files map[string]*api.RucioFile) error {
	question, err := json.Marshal(map[string]any{
		"dids": []map[string]string{{"scope": scope, "name": name}}, "rse_expression": s.RSE,
		"schemes": []string{"davs", "https", "http", "root", "file"}, "resolve_archives": false,
		"ignore_availability": true, // of the element, as in a downtime, and not of each replica
	})
	if err != nil {
		return err
	}
	none := "it has no available replica at " + s.RSE
	err = each(ctx, s, "/replicas/list", question, func(r record) (err error) {
		f := &api.RucioFile{Name: r.Scope + ":" + r.Name, Lack: none}
		if _, listed := files[f.GetName()]; !listed {
			return fmt.Errorf("it has gained the file %q meanwhile", f.GetName())
		} else if len(r.PFNs) > 0 {
			files[f.GetName()], err = f, s.place(f, r)
		} else if files[f.GetName()] == nil {
			files[f.GetName()] = f
		}
		return err
	})
	for name, f := range files {
		if f == nil {
			files[name] = &api.RucioFile{Name: name, Lack: "Rucio's list of the replicas at " + s.RSE + " leaves it out, and may have been cut short: try again"}
		}
	}
	return err
}

func (s session) place(f *api.RucioFile, r record) error {
	if r.Bytes == nil {
		return refuse("the file %q has no size", f.GetName())
	}
	f.File = &api.File{Size: *r.Bytes}
	if r.Adler32 != "" {
		sum, err := strconv.ParseUint(r.Adler32, 16, 32)
		if err != nil {
			return refuse("the file %q has the adler32 %q", f.GetName(), r.Adler32)
		}
		f.File.Adler32 = new(uint32(sum))
	}
	for _, pfn := range slices.Sorted(maps.Keys(r.PFNs)) {
		_, rest, _ := strings.Cut(pfn, "://") // Rucio escapes nothing in it
		_, rest, _ = strings.Cut(rest, "/")
		rest, _, _ = strings.Cut(rest, "?")
		full := path.Clean("/" + rest)
		if below, ok := strings.CutPrefix(full, s.Prefix); ok {
			f.File.Path, f.Lack, f.Tape = below, "", r.PFNs[pfn].Type == "TAPE"
			return nil
		}
		f.Lack = fmt.Sprintf("its replica %q is not under the prefix %q", full, s.Prefix)
	}
	return nil
}
