package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// repeats reports whether a flag collects all the values that it is given.
func repeats(flag *pflag.Flag) bool {
	return flag.Value.Type() == "stringArray" || flag.Value.Type() == "stringSlice"
}

// guardFlags makes a single of every flag that does not repeat, in a command and those below it.
func guardFlags(c *cobra.Command) {
	guard := func(flag *pflag.Flag) {
		switch flag.Value.(type) {
		case *single, filled:
			return
		}
		if namesWork(c) && flag.Name != "name" && flag.Name != "config" {
			flag.Value = filled{flag.Value}
		}
		if !repeats(flag) {
			flag.Value = &single{Value: flag.Value, flag: flag, lastWins: takesOverrides(c, flag)}
		}
	}
	c.Flags().VisitAll(guard)
	c.PersistentFlags().VisitAll(guard)
	for _, sub := range c.Commands() {
		guardFlags(sub)
	}
}

// namesWork reports whether a command's flags say what is to be run or read, so that an empty one cannot stand for the default.
func namesWork(c *cobra.Command) bool {
	for c.HasParent() && c.Parent().HasParent() {
		c = c.Parent()
	}
	return slices.Contains([]string{"submit", "merge", "retry", "get", "cat", "run-local", "dataset", "software"}, c.Name())
}

// filled is a flag that may not be empty, which is what an unset variable or a failed command gives.
type filled struct{ pflag.Value }

func (f filled) Set(text string) error {
	if text == "" {
		return errors.New("it is empty: give a value, or leave the flag out")
	}
	return f.Value.Set(text)
}

// takesOverrides reports whether a later value may replace a default that another program has put first. A factory puts
// the site's own arguments after a pilot's, and test scripts do so with the sizes and times of a grid on one machine.
func takesOverrides(c *cobra.Command, flag *pflag.Flag) bool {
	return c.Name() == "pilot" || c.Name() == "up" && flag.Value.Type() != "string"
}

// A single is a flag with one value. By itself pflag would keep the last of several, and read 010 as eight.
type single struct {
	pflag.Value
	flag     *pflag.Flag
	typed    string
	lastWins bool
}

var decimal = regexp.MustCompile(`^\+?(-?)[0_]*(\d[\d_]*)$`)

// checkOnce refuses two values for one name.
func (s settings) checkOnce() error {
	values := map[string]string{}
	for _, setting := range s {
		name, value, _ := strings.Cut(setting, "=")
		if first, seen := values[name]; seen && first != value {
			return fmt.Errorf("%s is given twice, as %q and %q", name, first, value)
		}
		values[name] = value
	}
	return nil
}

// valueOf is a flag's value without its guard.
func valueOf(flag *pflag.Flag) pflag.Value {
	value := flag.Value
	if s, guarded := value.(*single); guarded {
		value = s.Value
	}
	if f, guarded := value.(filled); guarded {
		value = f.Value
	}
	return value
}

func (s *single) Set(text string) error {
	if s.flag.Changed && text != s.typed && !s.lastWins {
		return fmt.Errorf("it was already given as %q, and takes only one value", s.typed)
	}
	s.typed = text
	if strings.HasPrefix(strings.TrimPrefix(s.Type(), "u"), "int") {
		m := decimal.FindStringSubmatch(strings.TrimSpace(text))
		if m == nil {
			return errors.New("it is not a whole decimal number")
		}
		text = m[1] + m[2]
	}
	return s.Value.Set(text)
}
