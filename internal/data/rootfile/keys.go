package rootfile

import (
	"math"

	"go-hep.org/x/hep/groot/rbytes"
)

// groot keeps the fields of keys and folders to itself, so those that a View changes are read and written here.

// wideVersion is added to the version of a key or a folder whose offsets have 64 bits.
const wideVersion = 1000

// A rawKey says where an object is.
type rawKey struct {
	Nbytes, ObjLen         int32
	Date                   uint32
	Version, KeyLen, Cycle int16
	Seek, Parent           int64
	Class, Name, Title     string
}

func (k *rawKey) isFolder() bool { return k.Class == folderClass || k.Class == "TDirectory" }

func readOffset(r *rbytes.RBuffer, version int16) int64 {
	if version > wideVersion {
		return r.ReadI64()
	}
	return int64(r.ReadI32())
}

func readKey(r *rbytes.RBuffer) *rawKey {
	k := &rawKey{Nbytes: r.ReadI32(), Version: r.ReadI16(), ObjLen: r.ReadI32(), Date: r.ReadU32(), KeyLen: r.ReadI16(), Cycle: r.ReadI16()}
	k.Seek, k.Parent = readOffset(r, k.Version), readOffset(r, k.Version)
	k.Class, k.Name, k.Title = r.ReadString(), r.ReadString(), r.ReadString()
	if r.Err() != nil {
		panic(r.Err())
	}
	return k
}

// wide is the key with offsets of 64 bits. KeyLen stays, since it is the length of the copy that comes before the object.
func (k *rawKey) wide() []byte {
	w := rbytes.NewWBuffer(nil, nil, 0, nil)
	w.WriteI32(k.Nbytes)
	w.WriteI16(k.Version%wideVersion + wideVersion)
	w.WriteI32(k.ObjLen)
	w.WriteU32(k.Date)
	w.WriteI16(k.KeyLen)
	w.WriteI16(k.Cycle)
	w.WriteArrayI64([]int64{k.Seek, k.Parent})
	w.WriteString(k.Class)
	w.WriteString(k.Name)
	w.WriteString(k.Title)
	return w.Bytes()
}

// A folder is a directory's record, and its list of keys.
type folder struct {
	offset       int64
	version      int16
	dates        int64
	nameBytes    int32
	self, parent int64
	uuid         []byte
	head         *rawKey // of the list
	keys         []*rawKey
}

func readFolder(offset int64, read func(offset, length int64) []byte) *folder {
	const longest, uuidBytes = 60, 18
	record := read(offset, longest)
	r := rbytes.NewRBuffer(record, nil, 0, nil)
	f := &folder{offset: offset, version: r.ReadI16(), dates: r.ReadI64()}
	listBytes := r.ReadI32()
	f.nameBytes = r.ReadI32()
	f.self, f.parent = readOffset(r, f.version), readOffset(r, f.version)
	list := readOffset(r, f.version)
	f.uuid = record[r.Pos():min(r.Pos()+uuidBytes, int64(len(record)))]
	if list == 0 { // nothing was written to it
		return f
	}
	const slack = 8 // some writers leave the count out of the list's length
	r = rbytes.NewRBuffer(read(list, int64(listBytes)+slack), nil, 0, nil)
	f.head = readKey(r)
	for range r.ReadI32() {
		f.keys = append(f.keys, readKey(r))
	}
	return f
}

// movedTo returns the folder's list as it is to lie at an offset, and the record that then leads to it.
func (f *folder) movedTo(offset int64) (list []byte, record Patch) {
	keys := rbytes.NewWBuffer(nil, nil, 0, nil)
	keys.WriteI32(int32(len(f.keys)))
	for _, key := range f.keys {
		_, _ = keys.Write(key.wide()) // which cannot fail
	}
	head := *f.head
	head.Seek, head.KeyLen, head.ObjLen = offset, int16(len(head.wide())), int32(len(keys.Bytes()))
	head.Nbytes = int32(head.KeyLen) + head.ObjLen

	version := f.version
	if offset > math.MaxInt32 { // a narrow record has room for this
		version = version%wideVersion + wideVersion
	}
	w := rbytes.NewWBuffer(nil, nil, 0, nil)
	w.WriteI16(version)
	w.WriteI64(f.dates)
	w.WriteArrayI32([]int32{head.Nbytes, f.nameBytes})
	if version > wideVersion {
		w.WriteArrayI64([]int64{f.self, f.parent, offset})
	} else {
		w.WriteArrayI32([]int32{int32(f.self), int32(f.parent), int32(offset)})
	}
	if version != f.version {
		w.WriteArrayU8(f.uuid)
	}
	return append(head.wide(), keys.Bytes()...), Patch{f.offset, w.Bytes()}
}
