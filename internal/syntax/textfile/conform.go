package textfile

import (
	"encoding"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var leadingZeros = regexp.MustCompile(`^([-+]?)[0_]+(\d)`)

// conform prepares a node for decoding into a t, and lists the keys that t lacks. Where t wants a number or a truth
// value, quotes around it are dropped. So are leading zeros, which YAML would take for octal.
func conform(node *yaml.Node, t reflect.Type, seen map[*yaml.Node]bool) (problems []string) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if own := reflect.PointerTo(t); own.Implements(reflect.TypeFor[yaml.Unmarshaler]()) || own.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return nil
	}
	switch {
	case node.Kind == yaml.AliasNode && !seen[node]:
		seen[node] = true
		if node.Alias.Kind == yaml.ScalarNode { // a copy, since another use may want it as text
			*node = *node.Alias
			return conform(node, t, seen)
		}
		return conform(node.Alias, t, seen)
	case node.Kind == yaml.DocumentNode:
		return conform(node.Content[0], t, seen)
	case node.Kind == yaml.ScalarNode:
		return conformScalar(node, reflect.Zero(t))
	case node.Kind == yaml.SequenceNode && t.Kind() == reflect.Slice:
		for _, item := range node.Content {
			problems = append(problems, conform(item, t.Elem(), seen)...)
		}
	case node.Kind == yaml.MappingNode && t.Kind() == reflect.Map:
		for pair := range slices.Chunk(node.Content, 2) {
			problems = append(problems, conform(pair[1], t.Elem(), seen)...)
		}
	case node.Kind == yaml.MappingNode && t.Kind() == reflect.Struct && t != reflect.TypeFor[yaml.Node]():
		return conformStruct(node, t, seen)
	}
	return problems
}

func conformScalar(node *yaml.Node, want reflect.Value) []string {
	whole := want.CanInt() || want.CanUint()
	if !whole && !want.CanFloat() && want.Kind() != reflect.Bool || node.Value == "" {
		return nil
	}
	node.Style, node.Tag, node.Value = 0, "", leadingZeros.ReplaceAllString(strings.TrimSpace(node.Value), "$1$2")
	if n, err := strconv.ParseFloat(node.Value, 64); err == nil && whole && n != math.Trunc(n) {
		return []string{fmt.Sprintf("line %d: found %s, expected a whole number", node.Line, node.Value)}
	}
	return nil
}

func conformStruct(node *yaml.Node, t reflect.Type, seen map[*yaml.Node]bool) (problems []string) {
	keys, types := fieldsOf(t)
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		i := slices.Index(keys, key.Value)
		switch {
		case i >= 0:
			problems = append(problems, conform(value, types[i], seen)...)
		case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
			problems = append(problems, conform(value, reflect.SliceOf(t), seen)...)
		case key.Tag == "!!merge":
			problems = append(problems, conform(value, t, seen)...)
		case Nearest(key.Value, keys) != "":
			problems = append(problems, fmt.Sprintf("line %d: unknown key %q; did you mean %q?", key.Line, key.Value, Nearest(key.Value, keys)))
		default:
			problems = append(problems, fmt.Sprintf("line %d: unknown key %q; the keys here are %s", key.Line, key.Value, strings.Join(keys, ", ")))
		}
	}
	return problems
}

// fieldsOf lists a struct's YAML keys, and the type of each.
func fieldsOf(t reflect.Type) (keys []string, types []reflect.Type) {
	for field := range t.Fields() {
		key, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case key == "-" || !field.IsExported() && !field.Anonymous:
		case strings.Contains(options, "inline"):
			innerKeys, innerTypes := fieldsOf(field.Type)
			keys, types = append(keys, innerKeys...), append(types, innerTypes...)
		case key == "":
			keys, types = append(keys, strings.ToLower(field.Name)), append(types, field.Type)
		default:
			keys, types = append(keys, key), append(types, field.Type)
		}
	}
	return keys, types
}
