package api

// Streaming returns the form in which the program's inputs are streamed, which is unspecified only if they are not.
func (p *Program) Streaming() StreamAs {
	if p.StreamsUnasked() {
		return StreamAs_STREAM_AS_FILE
	}
	if p.GetStream() && p.GetStreamAs() == StreamAs_STREAM_AS_UNSPECIFIED {
		return StreamAs_STREAM_AS_HTTP
	}
	return p.GetStreamAs()
}

// StreamsUnasked reports whether its files are streamed only because it names columns, which a copy would ignore.
// Columns are a hint, so its result must be the one that copies would give.
func (p *Program) StreamsUnasked() bool {
	return len(p.GetColumns()) > 0 && !p.GetStream() && p.GetStreamAs() == StreamAs_STREAM_AS_UNSPECIFIED
}

// SetStreaming says a form in the one way that every release takes rightly: one that knows no stream_as
// keeps room for files, and copies them.
func (p *Program) SetStreaming(as StreamAs) {
	p.Stream, p.StreamAs = as == StreamAs_STREAM_AS_HTTP || as == StreamAs_STREAM_AS_ROOT, as
	if as == StreamAs_STREAM_AS_HTTP {
		p.StreamAs = StreamAs_STREAM_AS_UNSPECIFIED
	}
}

// Streams reports whether only what the program reads is fetched, on a machine that has FuseTag.
func (p *Program) Streams() bool { return p.Streaming() != StreamAs_STREAM_AS_UNSPECIFIED }

// StreamsFiles reports whether that needs such a machine.
func (p *Program) StreamsFiles() bool { return p.Streaming() == StreamAs_STREAM_AS_FILE }
