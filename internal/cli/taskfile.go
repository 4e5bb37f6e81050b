package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"example.org/tess/client"
	"example.org/tess/internal/syntax/textfile"
)

func underscoredKey() *regexp.Regexp {
	var keys []string
	for _, field := range reflect.VisibleFields(reflect.TypeFor[taskOptions]()) {
		if key := field.Tag.Get("yaml"); strings.Contains(key, "-") {
			keys = append(keys, strings.ReplaceAll(key, "-", "_"))
		}
	}
	return regexp.MustCompile(`(?m)^(` + strings.Join(keys, "|") + `)\b`)
}

// readTaskFile reads the options from a file, whose local paths are relative to its own folder.
func readTaskFile(path string) (*taskOptions, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	text = underscoredKey().ReplaceAllFunc(text, func(key []byte) []byte { return bytes.ReplaceAll(key, []byte("_"), []byte("-")) })
	file := struct {
		Version     int `yaml:"version"`
		taskOptions `yaml:",inline"`
	}{}
	if err := textfile.DecodeYAML(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.Version > 1 {
		return nil, fmt.Errorf("%s has format version %d and this tess reads version 1: upgrade tess", path, file.Version)
	}
	if err := checkTaskYAML(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	o := &file.taskOptions
	if o.Jobs != nil && len(o.Jobs) == 0 {
		return nil, fmt.Errorf("%s: the list of jobs is empty", path)
	}
	o.folder, _ = filepath.Split(path)
	o.fileLists, o.FriendList = o.FriendList, nil
	o.fileSend, o.Send, o.Image = o.Send, nil, o.beside(o.Image)
	return o, nil
}

// beside returns the local path that one in the task file stands for.
func (o *taskOptions) beside(local string) string {
	if local == "" || filepath.IsAbs(local) {
		return local
	}
	return o.folder + local
}

// sent names the files to send, which it can do only once the whole command is known.
func (o *taskOptions) sent() []client.File {
	mentions := o.mentions()
	files := sendFiles(o.fileSend, mentions)
	for i := range files {
		files[i].Path = o.beside(files[i].Path)
	}
	return slices.Concat(sendFiles(o.Send, mentions), files, o.files)
}

// overlay applies the flags that were given, which are in from, to the options of a file.
// A flag that may repeat adds to the file's values, and any other replaces them.
func (o *taskOptions) overlay(from *taskOptions, flags *pflag.FlagSet) {
	to, source := reflect.ValueOf(o).Elem(), reflect.ValueOf(from).Elem()
	for _, field := range reflect.VisibleFields(to.Type()) {
		flag := flags.Lookup(field.Tag.Get("yaml"))
		if flag == nil || !flag.Changed {
			continue
		}
		value := source.FieldByIndex(field.Index)
		if repeats(flag) {
			value = reflect.AppendSlice(to.FieldByIndex(field.Index), value)
		}
		to.FieldByIndex(field.Index).Set(value)
	}
	if len(from.Command) > 0 {
		o.Command = from.Command
	}
}

func (l *list) UnmarshalYAML(node *yaml.Node) error {
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	for _, item := range items {
		if item.Kind == yaml.AliasNode {
			item = item.Alias
		}
		switch {
		case item.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(item.Tag, "!!"), item.Anchor != "" && item.Tag == "!!null":
			return fmt.Errorf("line %d: YAML allows a value that starts with ! or & only in quotes", item.Line)
		case item.Kind == yaml.ScalarNode:
			*l = append(*l, item.Value) // as typed: 1.10 stays 1.10, and "no" stays "no"
		case item.Style == yaml.FlowStyle && len(item.Content) == 2 && item.Kind == yaml.MappingNode && item.Content[1].Value == "":
			*l = append(*l, "{"+item.Content[0].Value+"}") // YAML takes an unquoted {input} for a map
		default:
			return fmt.Errorf("line %d: expected text, or a list of texts", item.Line)
		}
	}
	return nil
}

func (w *words) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return (*list)(w).UnmarshalYAML(node)
	}
	if node.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(node.Tag, "!!") {
		return fmt.Errorf("line %d: YAML allows a value that starts with ! only in quotes", node.Line)
	}
	if err := w.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}

func (s *sweeps) UnmarshalYAML(node *yaml.Node) error {
	var texts list
	if node.Kind != yaml.MappingNode {
		err := texts.UnmarshalYAML(node)
		for _, text := range texts {
			err = cmp.Or(err, s.Set(text))
		}
		return err
	}
	for pair := range slices.Chunk(node.Content, 2) {
		var values list
		if err := pair[1].Decode(&values); err != nil {
			return err
		}
		if value := cmp.Or(pair[1].Alias, pair[1]); value.Kind == yaml.ScalarNode { // in a list, a comma is part of its value
			values = strings.Split(value.Value, ",")
		}
		if err := s.add(pair[0].Value, values); err != nil {
			return fmt.Errorf("line %d: %w", pair[0].Line, err)
		}
	}
	return nil
}

func (s *settings) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		if err := (*list)(s).UnmarshalYAML(node); err != nil {
			return err
		}
		return s.checkOnce()
	}
	content, err := withMerged(node)
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(content, 2) {
		if seen[pair[0].Value] {
			return fmt.Errorf("line %d: %s is given twice", pair[0].Line, pair[0].Value)
		}
		seen[pair[0].Value] = true
		if node.Style&yaml.FlowStyle != 0 && pair[1].Tag == "!!null" && pair[1].Value == "" {
			return fmt.Errorf(`line %d: %s has no value: in braces a comma ends a value, so quote one that has commas, and write an empty one as ""`,
				pair[0].Line, pair[0].Value)
		}
		var values list
		if err := values.UnmarshalYAML(cmp.Or(pair[1].Alias, pair[1])); err != nil {
			return err
		}
		*s = append(*s, pair[0].Value+"="+strings.Join(values, ","))
	}
	return nil
}

// withMerged returns a mapping's keys and values, with those that its << stands for.
func withMerged(node *yaml.Node) (content []*yaml.Node, _ error) {
	if !slices.ContainsFunc(node.Content, func(n *yaml.Node) bool { return n.Tag == "!!merge" }) {
		return node.Content, nil
	}
	var all map[string]yaml.Node
	err := node.Decode(&all)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		value := all[key]
		content = append(content, &yaml.Node{Value: key, Line: value.Line}, &value)
	}
	return content, err
}
