package clustermap

import (
	"iter"
	"sync"

	"github.com/google/btree"
)

// ordered is the key of a tree.
type ordered[K any] interface{ less(K) bool }

// tree is a sorted map that shares what is unchanged with its copies, so a new view costs only what differs in it.
// The zero value is empty, and only a copy may be changed.
type tree[K ordered[K], V any] struct {
	items *btree.BTreeG[item[K, V]]
}

type item[K, V any] struct {
	key   K
	value V
}

const treeDegree = 16

// copying is held around btree's Clone, which may run beside reads of the original, but not beside another Clone.
var copying sync.Mutex

func (t tree[K, V]) copy() tree[K, V] {
	if t.items == nil {
		return tree[K, V]{btree.NewG(treeDegree, func(a, b item[K, V]) bool { return a.key.less(b.key) })}
	}
	copying.Lock()
	defer copying.Unlock()
	return tree[K, V]{t.items.Clone()}
}

func (t tree[K, V]) len() int {
	if t.items == nil {
		return 0
	}
	return t.items.Len()
}

// get returns the zero value for a key that is missing.
func (t tree[K, V]) get(key K) V {
	found := item[K, V]{key: key}
	if t.items != nil {
		found, _ = t.items.Get(found)
	}
	return found.value
}

func (t tree[K, V]) set(key K, value V) { t.items.ReplaceOrInsert(item[K, V]{key, value}) }

// from yields, in order, the items whose keys are no less than first.
func (t tree[K, V]) from(first K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		if t.items != nil {
			t.items.AscendGreaterOrEqual(item[K, V]{key: first}, func(i item[K, V]) bool { return yield(i.key, i.value) })
		}
	}
}

func (t tree[K, V]) delete(key K) { t.items.Delete(item[K, V]{key: key}) }

// before returns the last key that is less than another, or the zero value.
func (t tree[K, V]) before(key K) (last K) {
	if t.items != nil {
		t.items.DescendLessOrEqual(item[K, V]{key: key}, func(i item[K, V]) bool {
			if i.key.less(key) {
				last = i.key
			}
			return !i.key.less(key)
		})
	}
	return last
}
