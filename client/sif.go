package client

import (
	"encoding/binary"
	"fmt"
	"io"

	"example.org/tess/internal/data/filetree"
)

// sifHeader and sifDescriptor are the records of Apptainer's image format.
type sifHeader struct {
	_                 [32]byte
	Magic             [10]byte
	_                 [46]byte
	Descriptors, From int64
}

type sifDescriptor struct {
	Type          int32
	Used          bool
	_             [200]byte
	PartitionType int32
	_             [376]byte
}

// checkNoOverlay refuses an image file with an embedded overlay, since Apptainer unpacks only what lies under it.
func checkNoOverlay(image entry) error {
	const partition, overlay = 0x4004, 4
	return image.Read(func(r filetree.Contents) error {
		var h sifHeader
		if binary.Read(r, binary.LittleEndian, &h) != nil || string(h.Magic[:]) != "SIF_MAGIC\x00" {
			return nil //nolint:nilerr // it is of another format, for Apptainer to judge
		}
		_, err := io.CopyN(io.Discard, r, h.From-int64(binary.Size(h)))
		for i := int64(0); i < h.Descriptors && err == nil; i++ {
			var d sifDescriptor
			if err = binary.Read(r, binary.LittleEndian, &d); err == nil && d.Used && d.Type == partition && d.PartitionType == overlay {
				return fmt.Errorf("%s has an embedded overlay, which jobs would not see: build its changes into the image", image.Local)
			}
		}
		if err != nil {
			return fmt.Errorf("%s is cut short or damaged: %w", image.Local, err)
		}
		return nil
	})
}
