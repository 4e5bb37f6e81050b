package rootfile

import (
	"bytes"
	"encoding/binary"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
)

// Some frameworks keep their histograms in a list under one key, and hadd adds up its members. groot reads such a list only if it
// knows every class in it, so the members are found by their lengths.

func isList(class string) bool {
	return class == "TList" || class == "THashList" || class == "TObjArray"
}

// streamed is the rest of an object as ROOT writes it. Its methods panic at their end.
type streamed []byte

func (c *streamed) take(n int) []byte {
	taken := (*c)[:n:len(*c)]
	*c = (*c)[n:]
	return taken
}

func (c *streamed) word() uint32 { return binary.BigEndian.Uint32(c.take(4)) }

func (c *streamed) text() string {
	const long = 255
	n := int(c.take(1)[0])
	if n == long {
		n = int(c.word())
	}
	return string(c.take(n))
}

// name reads an object up to the end of the name that follows its TObject, which comes after the length and version of each class between.
func (c *streamed) name() string {
	const head, referenced = 4 + 2, 1 << 4
	for (*c)[0]&(hasLength>>24) != 0 {
		c.take(head)
	}
	if c.take(2 + 4); c.word()&referenced != 0 {
		c.take(2)
	}
	return c.text()
}

const hasLength = 1 << 30

// eachSummedMember visits the histograms and parameters in a key's list, and in the lists within that, as far as they can be read.
func eachSummedMember(file *riofs.File, key *riofs.Key, path string, visit func(path, class string, data []byte)) {
	const largest, deepest = 32 << 20, 16
	const newClass, oldClass, mapOffset = 1<<32 - 1, 1 << 31, 2
	defer func() { _ = recover() }()
	if key.ObjLen() > largest {
		return
	}
	whole, _ := dataOf(file, key)
	var walk func(c streamed, kind, path string)
	walk = func(c streamed, kind, path string) {
		c.name()
		count, array := c.word(), kind == "TObjArray"
		if array {
			c.word() // its lower bound
		}
		for range count {
			if length := c.word(); length&hasLength != 0 { // or it is empty, or has been before
				member := streamed(c.take(int(length &^ hasLength)))
				tag, named := member.word(), &member
				if tag != newClass { // it says where in the key the class was first named
					named = new(streamed(whole[int(tag&^oldClass)-mapOffset-int(key.KeyLen())+4:]))
				}
				class, _, _ := strings.Cut(string(named.take(bytes.IndexByte(*named, 0)+1)), "\x00")
				if ahead := member; summedClass.MatchString(class) {
					visit(path+"/"+ahead.name(), class, member)
				} else if isList(class) && strings.Count(path, "/") < deepest {
					walk(member, class, path+"/"+ahead.name())
				}
			}
			if !array {
				c.text() // how it is drawn
			}
		}
	}
	walk(whole, key.ClassName(), path)
}
