package userapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestATasksLockKeepsOutOnlyThatTasksRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var locks taskLocks
		free := func(task uint64) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			unlock, err := locks.lock(ctx, task)
			if err == nil {
				unlock()
			}
			return err == nil
		}
		unlock, err := locks.lock(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		for task := range uint64(1000) {
			if free(task) != (task != 1) {
				t.Errorf("task %d", task)
			}
		}
		time.AfterFunc(time.Millisecond, unlock)
		if !free(1) {
			t.Error("a request that waits does not get the lock")
		}
	})
}
