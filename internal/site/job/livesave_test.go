package job

import "testing"

// A stop makes some system calls fail with EINTR, even in a program that handles no signal.
func TestAProgramIsNotStoppedWhileItWritesALiveSave(t *testing.T) {
	// A pilot that is slow may stop it now and then, but not at every name.
	b := savingLive(`trap 'continued=1' CONT; trap 'asked=1' USR1; until [ $asked ]; do sleep 0.01; done
echo stopped >out
for i in $(seq 100); do continued=; : >ckpt/$i; [ $continued ] || echo free >out; done`)
	newMachine(t).run(b).gives(map[string]string{"out": "free\n"})
}
