package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
)

func newCatCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat DATASET FILE --region R",
		Short: "Read a file through a region's caches",
		Long: `Write a file of a dataset, named by its path in the archive, to standard output. It is read
as a job in the region would read it, and each block is verified before it is written.
While the file's origins are down, cat waits for them.`,
		Args: wantArgs(2, 2),
	}
	region := cmd.Flags().String("region", "", "the region `R` whose caches to read through")
	_ = cmd.MarkFlagRequired("region") // it was just defined
	wanted := byteRange{last: math.MaxInt64}
	cmd.Flags().Var(&wanted, "range", "only bytes `A-B`, counted from 0 and both included; A- is from A to the end")
	return onGrid(cmd, func(c *client.Client, args []string) error {
		opened, err := c.Datasets.Open(cmd.Context(), &api.OpenRequest{Dataset: args[0], Path: args[1], Region: *region})
		if err != nil {
			return err
		}
		size := opened.GetInput().GetFile().GetSize()
		if cmd.Flags().Changed("range") && wanted.first >= size {
			return fmt.Errorf("%s has %d bytes, so the range %s is past its end", args[1], size, &wanted)
		}
		caches := cacheclient.New(c.Dialer(), *region, opened.GetDirectory)
		defer caches.Close()
		caches.GiveUp = 30 * time.Second
		err = caches.Copy(cmd.Context(), cmd.OutOrStdout(), opened.GetInput(), wanted.first, min(wanted.last, size-1)+1-wanted.first)
		if errors.Is(err, cacheclient.ErrUnreachable) {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		return err
	})
}

// byteRange is a flag in the manner of an HTTP range.
type byteRange struct{ first, last int64 }

func (r *byteRange) Type() string { return "range" }

func (r *byteRange) String() string {
	if r.last == math.MaxInt64 {
		return fmt.Sprintf("%d-", r.first)
	}
	return fmt.Sprintf("%d-%d", r.first, r.last)
}

func (r *byteRange) Set(text string) error {
	from, to, dashed := strings.Cut(text, "-")
	first, err := strconv.ParseInt(strings.TrimSpace(from), 10, 64)
	last := int64(math.MaxInt64)
	to = strings.TrimSpace(to)
	if err == nil && to != "" {
		last, err = strconv.ParseInt(to, 10, 64)
	}
	if !dashed || err != nil || last < first {
		return errors.New("want the first and last byte, such as 0-1023, or 1024- for all from there on")
	}
	*r = byteRange{first, last}
	return nil
}
