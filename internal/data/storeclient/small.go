package storeclient

import (
	"bytes"
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
)

// Contents returns those of the named files that an object has, verified and in memory.
// Of a small object it makes one request, however many files are named.
func (c *Client) Contents(ctx context.Context, capability string, stored *api.Stored, names ...string) (map[string][]byte, error) {
	contents := map[string][]byte{}
	_, err := c.fetch(ctx, capability, stored, 0, func(m *parcel.Manifest, s *stream) error {
		for _, f := range m.Files {
			if _, done := contents[f.Name]; done || !slices.Contains(names, f.Name) && !slices.Contains(names, api.LogStream(f.Name)) {
				continue
			}
			var data bytes.Buffer
			if err := f.Copy(&data, s.From(f.Offset)); err != nil {
				return err
			}
			contents[f.Name] = data.Bytes()
		}
		return nil
	})
	return contents, err
}
