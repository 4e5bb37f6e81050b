package rootfile

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// A footer is as much of a Parquet file's description as tess uses. parquet-go's own types demand fields that some writers leave out.
type (
	footer struct {
		Schema    []schemaElement `thrift:"2,required"`
		NumRows   int64           `thrift:"3,required"`
		RowGroups []struct {
			Columns []columnChunk `thrift:"1,required"`
			NumRows int64         `thrift:"3,required"`
		} `thrift:"4,required"`
		Metadata []struct {
			Key   string `thrift:"1,required"`
			Value string `thrift:"2,optional"`
		} `thrift:"5,optional"`

		start int64 // in its file
	}
	schemaElement struct {
		Type          *format.Type               `thrift:"1,optional"`
		Repetition    format.FieldRepetitionType `thrift:"3,optional"`
		Name          string                     `thrift:"4,required"`
		NumChildren   int32                      `thrift:"5,optional"`
		ConvertedType deprecated.ConvertedType   `thrift:"6,optional"`
	}
	columnChunk struct {
		FilePath string `thrift:"1,optional"`
		MetaData struct {
			PathInSchema         []string                `thrift:"3,required"`
			Codec                format.CompressionCodec `thrift:"4,required"`
			TotalCompressedSize  int64                   `thrift:"7,required"`
			DataPageOffset       int64                   `thrift:"9,required"`
			DictionaryPageOffset int64                   `thrift:"11,optional"`
		} `thrift:"3,optional"`
	}
)

// parquetTrailer follows the footer, with its length and parquetMagic.
const parquetTrailer = 8

// readFooter also counts the file's rows, and checks them.
func readFooter(r io.ReaderAt, size int64) (*footer, error) {
	read := section(r, size)
	end := read(max(size-parquetTrailer, 0), parquetTrailer)
	if len(end) < parquetTrailer || string(end[4:]) != parquetMagic {
		return nil, errors.New("it is a Parquet file that is cut short, or was never closed")
	}
	length := int64(binary.LittleEndian.Uint32(end))
	f := &footer{start: size - parquetTrailer - length}
	fields := new(thrift.CompactProtocol).NewReader(bytes.NewReader(read(f.start, length)))
	if err := thrift.NewDecoder(fields).Decode(f); err != nil {
		return nil, fmt.Errorf("it is damaged: its Parquet footer: %w", err)
	}
	var rows int64
	for _, group := range f.RowGroups {
		if rows += group.NumRows; group.NumRows < 0 || group.NumRows > MaxEntries || rows > MaxEntries {
			return nil, fmt.Errorf("it claims %d entries", group.NumRows)
		}
		if slices.ContainsFunc(group.Columns, func(c columnChunk) bool { return c.FilePath != "" }) {
			return nil, errors.New("it only describes other Parquet files, whose events would count twice: leave it out")
		}
	}
	if rows != f.NumRows && f.NumRows != 0 { // readers go by the groups, so some writers give no total
		return nil, fmt.Errorf("it is damaged: it claims %d entries, and its row groups have %d", f.NumRows, rows)
	}
	f.NumRows = rows
	return f, nil
}

// pages is where a chunk's lie.
func (c columnChunk) pages() Range {
	start, m := c.MetaData.DataPageOffset, c.MetaData
	if m.DictionaryPageOffset > 0 && (start == 0 || m.DictionaryPageOffset < start) {
		start = m.DictionaryPageOffset
	}
	return Range{start, start + m.TotalCompressedSize}
}

// AllMetadata is the name, among those of a file's objects, of all of a Parquet file's metadata.
const AllMetadata = "parquet-metadata"

// MetadataError means that a Parquet file has a value under this key that may be a total of the whole file's.
// Every reader gets it with the footer, so no view could show whether a range has used it.
type MetadataError string

func (e MetadataError) Error() string { return fmt.Sprintf("it has the metadata %q", string(e)) }

// total returns the key of a value that may be a total, unless a pattern names it.
func (f *footer) total(patterns []string) (key string) {
	for _, m := range f.Metadata {
		if key = m.Key; key == "pandas" { // to_parquet writes a frame's attrs under both, and one name is to allow them
			key = "PANDAS_ATTRS"
		}
		if hasUsersNumber(m.Key, m.Value) && !matchesAny(patterns, key) && !matchesAny(patterns, AllMetadata) {
			return key
		}
	}
	return ""
}

// hasUsersNumber reports whether a value may hold a number that its library has not put there by itself.
func hasUsersNumber(key, value string) bool {
	switch key {
	case "pandas": // which has a frame's attrs beside its types
		var frame struct{ Attributes json.RawMessage }
		if json.Unmarshal([]byte(value), &frame) == nil {
			value = string(frame.Attributes)
		} else { // Python writes NaN, which is no JSON
			_, value, _ = strings.Cut(value, `"attributes":`)
		}
	case "ak:parameters", "awkward_array_metadata": // in which only an array's parameters are numbers
		value = jsonText.ReplaceAllString(value, "")
	}
	return !describesColumns(key) && strings.ContainsFunc(value, func(r rune) bool {
		return unicode.IsDigit(r) || r == utf8.RuneError || !unicode.IsPrint(r) && !unicode.IsSpace(r)
	})
}

var jsonText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// describesColumns reports whether a key is one under which a library keeps only the columns' types, or its own version.
func describesColumns(key string) bool {
	return strings.HasPrefix(key, "org.apache.spark.") ||
		slices.Contains([]string{"ARROW:schema", "parquet.avro.schema", "avro.schema", "iceberg.schema", "content_defined_chunking", "huggingface"}, key)
}
