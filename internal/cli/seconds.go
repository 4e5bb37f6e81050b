package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/pflag"

	"example.org/tess/api"
)

// secondOptions are the inputs that go with a task's own. Each YAML key is also the name of a flag.
type secondOptions struct {
	With       settings `yaml:"with"`
	Friend     settings `yaml:"friend"`
	FriendList settings `yaml:"friend-list"`

	fileLists settings // those that the task file names
}

func (o *secondOptions) addFlags(f *pflag.FlagSet) {
	f.Var((*list)(&o.With), "with", "give every step all the files of `NAME=SOURCE` as {NAME}; SOURCE is DATASET, DATASET@VERSION:GLOB, task:ID or task:ID:GLOB; may repeat (at most 1000 files)")
	f.Var((*list)(&o.Friend), "friend", "give each step the file of `NAME=SOURCE` that was made from its input, or has its name and its event numbers, as {NAME}; may repeat (at most 16 with --with)")
	f.Var((*list)(&o.FriendList), "friend-list", "pair a --friend's files as `NAME=FILE` says: each line has an input and its friend, or two folders that end in /; may repeat (at most 256 KiB)")
}

func (o *secondOptions) applySeconds(spec *api.TaskSpec) (err error) {
	parse := func(flag string, texts settings) (all []*api.SecondInput) {
		for _, text := range texts {
			s, bad := api.ParseSecondInput(text)
			if all = append(all, s); bad != nil {
				err = cmp.Or(err, fmt.Errorf("%s %w", flag, bad))
			}
		}
		return all
	}
	spec.With, spec.Friends = parse("with", o.With), parse("friend", o.Friend)
	return err
}
