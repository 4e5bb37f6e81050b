package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
)

// AddRelease stores builds of tess, one for each processor, for pilots to fetch. It is for admins.
func (c *Client) AddRelease(ctx context.Context, name string, files ...string) (*api.PilotRelease, error) {
	release, parcels := &api.PilotRelease{Name: name}, make([]*parcel.Parcel, len(files))
	for i, file := range files {
		program, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		build, err := c.describeBuild(file, program)
		if err == nil {
			parcels[i], err = packBuild(program)
		}
		if err != nil {
			return nil, err
		}
		release.Builds = append(release.Builds, build)
	}
	for i, build := range release.Builds {
		access, err := c.Releases.ReserveBuild(ctx, new(api.ReserveBuildRequest))
		if err != nil {
			return nil, err
		}
		if build.Stored, err = c.storesAt(access.GetStores()).Put(ctx, access.GetCapability(), access.GetStored().GetObject(), parcels[i]); err != nil {
			return nil, err
		}
	}
	all, err := c.Releases.AddRelease(ctx, release)
	return all.Named(name), err
}

func (c *Client) describeBuild(file string, program []byte) (*api.Build, error) {
	info, err := buildinfo.Read(bytes.NewReader(program))
	binary, notELF := elf.NewFile(bytes.NewReader(program))
	cutShort := func(p *elf.Prog) bool { return p.Off+p.Filesz > uint64(len(program)) }
	if err != nil || notELF != nil || path.Base(info.Path) != "tess" || slices.ContainsFunc(binary.Progs, cutShort) {
		return nil, fmt.Errorf("%s is not a whole build of tess for Linux", file)
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	build := &api.Build{Arch: settings["GOARCH"], Sha256: fmt.Sprintf("%x", sha256.Sum256(program))}
	if settings["GOOS"] != "linux" || build.Uname() == "" {
		return nil, fmt.Errorf("%s is for %s on %s, and pilots need Linux on amd64 or arm64", file, settings["GOOS"], build.Arch)
	}
	if binary.Section(".interp") != nil {
		c.note(file + " needs a C library as new as its builder's on each worker. One built with CGO_ENABLED=0 needs none.")
	}
	return build, nil
}

func packBuild(program []byte) (*parcel.Parcel, error) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, err := zip.Write(program)
	if err = errors.Join(err, zip.Close()); err != nil {
		return nil, err
	}
	return parcel.New([]parcel.Source{parcel.Bytes(api.BuildMember, packed.Bytes())}, nil)
}
