package job

import "testing"

func TestWithoutOutputsEveryNewFileIsKept(t *testing.T) {
	m := newMachine(t)
	b := shell(`mkdir -p a/b __pycache__; echo 1 >a/b/h; echo 2 >stdout; echo 3 >>changed; mv other moved; : >__pycache__/x; ln -s /etc/hosts link; mkfifo pipe`)
	b.Bundle, b.Program.Outputs = m.bundle(map[string]string{"same": "s", "changed": "c", "other": "o"}), nil
	m.run(b).gives(map[string]string{"a/b/h": "1\n", "_stdout": "2\n", "changed": "c3\n", "moved": "o", "stdout": "", "stderr": ""})

	b = shell(`echo 1 >h`)
	b.Program.Outputs, b.Program.DiscardFiles = nil, true
	m.run(b).gives(map[string]string{"stdout": "", "stderr": ""})
}

func TestPatternsReachAnyDepthAndLabelsInThemAreText(t *testing.T) {
	m := newMachine(t)
	b := shell(`mkdir -p p/a/b; for f in p/1.png p/a/2.png p/a/b/3.png p/a/no.pdf 'h[0]*.x' h0.x; do echo >"$f"; done; ln -s .. p/a/up`)
	b.Program.Outputs, b.Labels = []string{"p/**/*.png", "h{cut}.?"}, map[string]string{"cut": "[0]*"}
	m.run(b).gives(map[string]string{"p/1.png": "\n", "p/a/2.png": "\n", "p/a/b/3.png": "\n", "h[0]*.x": "\n", "stdout": "", "stderr": ""})
}

func TestASentFileMovedOverAnotherIsAnOutput(t *testing.T) {
	m := newMachine(t)
	b := shell(`mv a b`)
	b.Bundle, b.Program.Outputs = m.bundle(map[string]string{"a": "1", "b": "2"}), []string{"b"}
	m.run(b).gives(map[string]string{"b": "1", "stdout": "", "stderr": ""})
}
