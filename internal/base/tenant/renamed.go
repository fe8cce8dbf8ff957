package tenant

import (
	"strings"
	"sync"
	"sync/atomic"
)

// Schedulers know a repository by its stored name. After a transfer that is the old owner's, who must not pay for its work.
var (
	presentNames sync.Map
	anyRenamed   atomic.Bool
)

// Rename tells the whole process the present name of a repository. An empty one stands for its stored name.
func Rename(stored, name string) {
	if name == "" {
		presentNames.Delete(stored)
		return
	}
	presentNames.Store(strings.Clone(stored), strings.Clone(name))
	anyRenamed.Store(true)
}

func presentName(stored string) string {
	if anyRenamed.Load() {
		if name, found := presentNames.Load(stored); found {
			return name.(string)
		}
	}
	return stored
}
