package job

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
)

// runStep is one slice of one input of a divisible job. Its arguments are the input and, if there are several, the slice.
func (p *program) runStep(socket, name string, args []string) error {
	if len(args) == 0 {
		return errUsage
	}
	slice := append(args, "0")[1]
	// Two inputs may have one name, so tess gives each under its number.
	input, err := strconv.Atoi(path.Base(path.Dir(args[0])))
	if err != nil {
		return fmt.Errorf("find the number of the input %s: %w", args[0], err)
	}
	p.inputs = args[:1]
	if err := p.greet(socket, HelloStep, fmt.Sprint(input, " ", slice, " ", name)); err != nil {
		return err
	}
	p.events[0] = int(p.replay.Fd()) // A step catches no signal, which would take two threads, and the replay says nothing unasked.
	sum := sha256.New()
	fmt.Fprintf(sum, "%s:%d:%s:", name, input, slice)
	if err := p.read(sum, p.size()); err != nil {
		return err
	}
	if err := p.sleepUntil(p.Compute); err != nil {
		return err
	}
	if err := write(ResultFile, fmt.Sprintf("%x %d %s %s\n", sum.Sum(nil), input, slice, p.attempt), p.OutputBytes); err != nil {
		return err
	}
	p.report(Done, "")
	return nil
}

// runMerge hashes the parts as they are given. Whether they are the right ones is for the checker to say.
func (p *program) runMerge(socket, name string, args []string) error {
	if len(args) == 0 {
		return errUsage
	}
	if err := p.greet(socket, HelloMerge, name); err != nil {
		return err
	}
	sum, parts := sha256.New(), make([]string, len(args)-1)
	for i, path := range args[1:] {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		line, _, _ := strings.Cut(string(text), "\n")
		var digest []byte
		_, _ = fmt.Sscanf(line, "%x", &digest) // without one the answer is wrong
		sum.Write(digest)
		_, maker, _ := strings.Cut(line[:min(len(line), 200)], " ")
		parts[i] = fmt.Sprintln(Part, 0, len(text), maker)
	}
	if _, err := p.replay.WriteString(strings.Join(parts, "")); err != nil {
		return err
	}
	return p.finish(args[0], sum.Sum(nil))
}
