package queue

// EncodeUpgrade marshals a command that does nothing but raise the records' format to that of Nights.
func EncodeUpgrade() []byte {
	cmd, _ := Encode(&Command{Kind: &Command_Sweep{&Sweep{NamesHolds: true}}}) // it holds no text, so it encodes
	return cmd
}
