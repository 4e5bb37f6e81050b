package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON, one object to a line")
}

// printJSON prints v on one line. A message of the API keeps its zero fields, and its numbers stay
// numbers, neither of which is so in protobuf's own JSON.
func printJSON(w io.Writer, v any) error {
	if m, ok := v.(proto.Message); ok {
		v = plainMessage(m)
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

func plainMessage(message proto.Message) map[string]any {
	m, out := message.ProtoReflect(), map[string]any{}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		name, value := string(field.Name()), m.Get(field)
		switch {
		case field.IsList():
			list := make([]any, value.List().Len())
			for j := range list {
				list[j] = plainValue(field, value.List().Get(j))
			}
			out[name] = list
		case field.IsMap():
			entries := map[string]any{}
			for key, entry := range value.Map().Range {
				entries[key.String()] = plainValue(field.MapValue(), entry)
			}
			out[name] = entries
		case m.Has(field) || !field.HasPresence():
			out[name] = plainValue(field, value)
		}
	}
	return out
}

func plainValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		return plainMessage(v.Interface())
	case []byte:
		return hex.EncodeToString(v)
	case protoreflect.EnumNumber:
		if known := field.Enum().Values().ByNumber(v); known != nil {
			return enumWord(string(known.Name()))
		}
	}
	return value.Interface()
}

// enumWord turns OUTCOME_OUT_OF_TIME into out_of_time.
func enumWord(name string) string {
	_, word, _ := strings.Cut(strings.ToLower(name), "_")
	return strings.TrimPrefix(word, "unspecified")
}

// table prints aligned columns.
type table struct {
	w    *tabwriter.Writer
	rows int
}

// newTable starts a table, with a line of headings if there are any. Call flush after the last row.
func newTable(w io.Writer, headings ...any) *table {
	t := &table{w: tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

func (t *table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
	t.rows++
	if t.rows%10_000 == 0 { // a listing of millions must not wait in memory
		_ = t.w.Flush()
	}
}

// pair prints a name and its value, unless the value is empty.
func (t *table) pair(name, value string) {
	if value != "" {
		t.row(name, value)
	}
}

func (t *table) flush() error { return t.w.Flush() }

// printable keeps other people's text from moving the cursor or breaking a table.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

func humanBytes(n int64) string { return units.Size(n).Human() }

func humanSeconds(s float64) string { return units.Duration(api.Duration(s)).Human() }

func humanTime(ms int64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(ms).Format(time.DateTime)
}

func percent(part, whole int64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// counted gives "1 job" or "2 jobs".
func counted[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// pairs gives "a=1 b=2".
func pairs(m map[string]string) string {
	var words []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		words = append(words, key+"="+m[key])
	}
	return strings.Join(words, " ")
}

func note(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintln(cmd.ErrOrStderr(), printable(fmt.Sprintf(format, args...)))
}
