package job

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestFoldersWithoutEndFailOnlyTheirJob(t *testing.T) {
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip("needs perl")
	}
	m := newMachine(t)
	const nest = `perl -e 'for (1..%d) { mkdir "d" x %d; chdir "d" x %[2]d } open F, ">f"'; `
	for _, outputs := range [][]string{nil, {"d*"}, {"**/f"}} {
		b := shell(fmt.Sprintf(nest, 30, 200))
		b.Program.Outputs = outputs
		m.run(b).ends(failed, "a path is longer than")
	}
	m.run(shell(fmt.Sprintf(nest, 600, 1))).ends(failed, "nested more than")
	m.run(saving("cd ckpt; mkdir n; cd n; "+fmt.Sprintf(nest, 30, 200)+"exit 85", 600)).ends(failed, "a path is longer than")
	m.run(shell(fmt.Sprintf(nest, 100, 1))).gives(map[string]string{strings.Repeat("d/", 100) + "f": ""})
}

func TestAHugeExpansionFailsItsJob(t *testing.T) {
	m, many := newMachine(t), strings.Repeat("{v}", 1000)
	command, pattern := shell("true", many), shell("true")
	command.Labels = map[string]string{"v": strings.Repeat("x", 100_000)}
	pattern.Labels, pattern.Program.Outputs = command.GetLabels(), []string{many}
	m.run(command).ends(failed, "the command is longer than")
	m.run(pattern).ends(failed, "patterns are longer than")
}
