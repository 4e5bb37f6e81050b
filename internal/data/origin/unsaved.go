package origin

import (
	"container/list"
	"sync"

	"example.org/tess/internal/data/content"
)

// mostUnsaved is the memory for trees that the disk has refused. It is enough for half a terabyte of files that are being read.
const mostUnsaved = 1 << 30

// unsaved has the last used of those trees, and the newest whatever its size. Without one, each request would cost a pass over its file.
type unsaved struct {
	mu    sync.Mutex
	bytes int64
	byKey map[string]*list.Element
	order list.List // of unsavedTree, least recently used first
}

type unsavedTree struct {
	key  string
	tree *content.Tree
}

func (u unsavedTree) charge() int64 { return content.TreeLen(u.tree.Size) + 1<<10 }

func (u *unsaved) add(key string, tree *content.Tree) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byKey == nil {
		u.byKey = map[string]*list.Element{}
	}
	u.remove(u.byKey[key])
	added := unsavedTree{key, tree}
	for u.order.Len() > 0 && u.bytes+added.charge() > mostUnsaved {
		u.remove(u.order.Front())
	}
	u.byKey[key], u.bytes = u.order.PushBack(added), u.bytes+added.charge()
}

func (u *unsaved) find(key string) *content.Tree {
	u.mu.Lock()
	defer u.mu.Unlock()
	e := u.byKey[key]
	if e == nil {
		return nil
	}
	u.order.MoveToBack(e)
	return e.Value.(unsavedTree).tree
}

func (u *unsaved) drop(key string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.remove(u.byKey[key])
}

func (u *unsaved) remove(e *list.Element) {
	if e != nil {
		removed := u.order.Remove(e).(unsavedTree)
		u.bytes -= removed.charge()
		delete(u.byKey, removed.key)
	}
}
