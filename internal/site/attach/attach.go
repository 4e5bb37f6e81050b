// Package attach puts a person at the keyboard of a job's step: in a shell where it would run, or in a debugger around it.
package attach

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/creack/pty"
	"golang.org/x/term"

	"example.org/tess/internal/site/sandbox"
)

// A Session is a shell or a debugger, and the person who uses it.
type Session struct {
	// Debugger is gdb, pdb, or any words to put before the command. With none it is a shell.
	Debugger []string
	Stdin    io.Reader
	// Announce is told the step's command before the session begins.
	Announce func(args []string)
}

// Run has run carry out the session that stands for cmd.
func (s Session) Run(cmd sandbox.Command, run func(sandbox.Command) (sandbox.Result, error)) (_ sandbox.Result, err error) {
	s.Announce(cmd.Args)
	if cmd, err = s.around(cmd); err != nil {
		return sandbox.Result{}, err
	}
	if keyboard, ok := s.Stdin.(*os.File); ok && term.IsTerminal(int(keyboard.Fd())) {
		return onTerminal(keyboard, cmd, run)
	}
	r, w, err := os.Pipe()
	if err != nil {
		return sandbox.Result{}, err
	}
	defer r.Close()
	go func() {
		_, _ = io.Copy(w, s.Stdin) // it fails when the session has ended
		w.Close()
	}()
	cmd.Stdin = r
	return run(cmd)
}

// shell leaves the step's command in "$@". An image may have no bash.
const shell = `exec "$(command -v bash || echo sh)" -s -- "$@"`

var errNotPython = errors.New(`--debugger pdb needs a command that starts with a Python script or module: use --shell, where "$@" is the command`)

func (s Session) around(cmd sandbox.Command) (_ sandbox.Command, err error) {
	switch strings.Join(s.Debugger, " ") {
	case "":
		cmd.Args = append([]string{"sh", "-c", shell, "sh"}, cmd.Args...)
	case "gdb":
		cmd.Args = append([]string{"gdb", "-q", "--args"}, cmd.Args...)
	case "pdb":
		cmd.Args, err = underPdb(cmd.Args)
		cmd.Env = append(slices.Clip(cmd.Env), "TESS_PDB=1")
	default:
		cmd.Args = slices.Concat(s.Debugger, cmd.Args)
	}
	return cmd, err
}

// underPdb has a Python program run until it raises or comes to a breakpoint.
func underPdb(args []string) ([]string, error) {
	if strings.HasSuffix(args[0], ".py") {
		args = append([]string{"python3"}, args...)
	}
	if !strings.HasPrefix(path.Base(args[0]), "python") {
		return nil, errNotPython
	}
	for at := 1; at < len(args) && args[at] != "-c"; at++ {
		switch word := args[at]; {
		case word == "tess-map.pyz": // which starts pdb itself
			return args, nil
		case word == "-W" || word == "-X":
			at++
		case word == "-m" || !strings.HasPrefix(word, "-"):
			return slices.Concat(args[:at], []string{"-m", "pdb", "-c", "continue"}, args[at:]), nil
		}
	}
	return nil, errNotPython
}

// onTerminal gives the session a terminal of its own, so that a colleague's job gets no hold of the person's.
func onTerminal(keyboard *os.File, cmd sandbox.Command, run func(sandbox.Command) (sandbox.Result, error)) (sandbox.Result, error) {
	ours, theirs, err := pty.Open()
	if err != nil {
		return sandbox.Result{}, fmt.Errorf("make a terminal: %w", err)
	}
	defer ours.Close()
	defer theirs.Close()
	cooked, err := term.MakeRaw(int(keyboard.Fd()))
	if err != nil {
		return sandbox.Result{}, err
	}
	defer func() { _ = term.Restore(int(keyboard.Fd()), cooked) }() // it fails only if the terminal is gone
	defer followSize(keyboard, ours)()

	shown := make(chan struct{})
	go func() { _, _ = io.Copy(ours, keyboard) }()
	go func() {
		defer close(shown)
		_, _ = io.Copy(cmd.Stdout, ours) // it fails once nobody has the other end
	}()
	cmd.Stdin, cmd.Terminal, cmd.Env = theirs, true, append([]string{"TERM=" + os.Getenv("TERM")}, cmd.Env...)
	result, err := run(cmd)
	if theirs.Close(); err == nil { // or some process may be left
		<-shown
	}
	return result, err
}

// followSize keeps one terminal as large as another. If that fails, lines only wrap badly.
func followSize(from, to *os.File) (stop func()) {
	changed, done := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(changed, syscall.SIGWINCH)
	_ = pty.InheritSize(from, to)
	go func() {
		defer close(done)
		for range changed {
			_ = pty.InheritSize(from, to)
		}
	}()
	return func() {
		signal.Stop(changed)
		close(changed)
		<-done
	}
}
