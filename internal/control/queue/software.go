package queue

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

// A pack is an upload, so it is charged to its owner once, and tombstoned when the last task or software that lists it goes.

func allPackKeys() record.Key         { return record.Key("qb") }
func packKeys(user string) record.Key { return allPackKeys().Text(user) } // + the complement of an upload's id: Pack
func softwareKeys() record.Key        { return record.Key("qs") }         // + name + the complement of its version: Software

func softwareKey(s *api.SoftwareInfo) record.Key {
	return softwareKeys().Text(s.GetName()).U32(^s.GetVersion())
}

func (s *step) addPack(c *AddPack) error {
	id, r, err := s.reservation(c.GetUser(), c.GetPack().GetStored().GetObject(), false)
	if err != nil || r.GetPackData() != 0 {
		return err
	}
	r.PackData = s.register(c.GetData())[0]
	s.Put(uploadKey(id), r)
	s.Put(packKeys(c.GetUser()).U64(^id), c.GetPack())
	return nil
}

// EachPack calls fn with a user's packs, newest first.
func EachPack(r pebble.Reader, user string, fn func(*Pack) (more bool)) error {
	return record.Each(r, packKeys(user), packKeys(user).End(), func(_ record.Key, p *Pack) (bool, error) { return fn(p), nil })
}

// ReadPack returns the owner of a pack, and the catalogue's id for its data.
func ReadPack(r pebble.Reader, object string) (owner string, data uint64, err error) {
	upload := &Reservation{}
	if _, err := record.Get(r, uploadKey(uploadID(object)), upload); err != nil {
		return "", 0, err
	}
	if upload.GetPackData() == 0 {
		return "", 0, record.Refuse(record.ErrTooEarly, "the upload %.40s has expired or been removed: send it again", object)
	}
	return upload.GetUser(), upload.GetPackData(), nil
}

// objects lists an upload's own object and its packs.
func objects(u *api.Upload) []string {
	return append([]string{u.GetStored().GetObject()}, u.GetPacks()...)
}

// versions lists a name's software, newest first, with what has been removed.
func versions(r pebble.Reader, name string) (all []*Software, err error) {
	keys := softwareKeys().Text(name)
	err = record.Each(r, keys, keys.End(), func(_ record.Key, s *Software) (bool, error) {
		all = append(all, s)
		return true, nil
	})
	return all, err
}

// LastSoftware returns the highest version that a name has had, or 0.
func LastSoftware(r pebble.Reader, name string) (uint32, error) {
	all, err := versions(r, name)
	if len(all) == 0 {
		return 0, err
	}
	return all[0].GetInfo().GetVersion(), err
}

func remains(s *Software) bool { return !s.GetRemoved() }

func (s *step) addSoftware(c *AddSoftware) (*api.SoftwareInfo, error) {
	added := c.GetSoftware()
	info := added.GetInfo()
	all, err := versions(s.Batch, info.GetName())
	s.Check(err)
	if i := slices.IndexFunc(all, func(old *Software) bool {
		return old.GetKey() == added.GetKey() && old.GetInfo().GetOwner() == info.GetOwner()
	}); i >= 0 {
		return all[i].GetInfo(), nil
	}
	if err := checkSoftwareName(all, info.GetOwner(), c.GetAdmin()); err != nil {
		return nil, err
	}
	for _, object := range objects(added.GetTree()) {
		if _, _, err := s.reservation(info.GetOwner(), object, false); err != nil {
			return nil, err
		}
	}
	floor, err := catalog.VersionFloor(s.Batch)
	s.Check(err)
	if len(all) > 0 {
		floor = max(floor, all[0].GetInfo().GetVersion())
	}
	info.Version, info.AddedMs, added.Index = floor+1, s.now, s.claim(added.GetTree())
	s.Put(softwareKey(info), added)
	return info, nil
}

// checkSoftwareName gives a name to whoever added the newest version that remains.
func checkSoftwareName(all []*Software, user string, admin bool) error {
	if i := slices.IndexFunc(all, remains); i >= 0 && all[i].GetInfo().GetOwner() != user && !admin {
		return record.Refuse(record.ErrDenied, "the software %s belongs to %s: choose another name", all[i].GetInfo().GetName(), all[i].GetInfo().GetOwner())
	}
	return nil
}

// matching lists the versions that NAME or NAME@VERSION may mean, newest first.
func matching(r pebble.Reader, ref string) ([]*Software, error) {
	name, version, exact := strings.Cut(ref, "@")
	all, err := versions(r, name)
	return slices.DeleteFunc(all, func(s *Software) bool {
		return exact && strconv.FormatUint(uint64(s.GetInfo().GetVersion()), 10) != version
	}), err
}

func noSoftware(ref string, matches []*Software) error {
	if len(matches) > 0 {
		return record.Refuse(record.ErrNotFound, "the software %s has been removed: add it again with `tess software add`", ref)
	}
	return record.Refuse(record.ErrNotFound, "there is no software %.200q: see `tess software list`", ref)
}

// FindSoftware reads NAME@VERSION, or the newest version of NAME that remains.
func FindSoftware(r pebble.Reader, ref string) (*Software, error) {
	matches, err := matching(r, ref)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(matches, remains); i >= 0 {
		return matches[i], nil
	}
	return nil, noSoftware(ref, matches)
}

// EachSoftware calls fn with every version that remains, in name order.
func EachSoftware(r pebble.Reader, fn func(*Software)) error {
	return record.Each(r, softwareKeys(), softwareKeys().End(), func(_ record.Key, s *Software) (bool, error) {
		if remains(s) {
			fn(s)
		}
		return true, nil
	})
}

// removeSoftware lets go of the uploads in the step that hides the name, so a submission comes before it or is refused.
func (s *step) removeSoftware(c *RemoveDataset) (*api.SoftwareInfo, error) {
	matches, err := matching(s.Batch, c.GetName())
	s.Check(err)
	var standing []*Software
	for _, m := range matches {
		if remains(m) {
			standing = append(standing, m)
		} else if c.GetKey() != "" && m.GetRemovalKey() == c.GetUser()+" "+c.GetKey() {
			return m.GetInfo(), nil
		}
	}
	if len(standing) == 0 {
		return nil, noSoftware(c.GetName(), matches)
	}
	gone := standing[0]
	info, index := gone.GetInfo(), gone.GetTree().GetStored().GetObject()
	switch {
	case info.GetOwner() != c.GetUser() && !c.GetAdmin():
		return nil, record.Refuse(record.ErrDenied, "the software %s belongs to %s", info.Ref(), info.GetOwner())
	case len(standing) > 1:
		return nil, record.Refuse(record.ErrInvalid, "the software %s has %d versions: name one, as in %s", c.GetName(), len(standing), info.Ref())
	}
	if err := s.checkUnread("the software "+info.Ref(), s.uploadReaders[index]); err != nil {
		return nil, err
	}
	s.unclaim(gone.GetTree())
	// The record stays, so that its version is not used again.
	stub := &api.SoftwareInfo{Name: info.GetName(), Version: info.GetVersion(), Owner: info.GetOwner()}
	s.Put(softwareKey(info), &Software{Info: stub, Key: gone.GetKey(), Removed: true, RemovalKey: c.GetUser() + " " + c.GetKey()})
	return info, nil
}

// unclaim undoes claim.
func (s *step) unclaim(u *api.Upload) {
	for _, object := range objects(u) {
		s.use(object, -1)
	}
}
