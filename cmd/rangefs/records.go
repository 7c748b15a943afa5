package main

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// recordBuffer collects records for one write to standard output. Records are lines of text, or with
// --json the elements of one list, which is streamed.
type recordBuffer struct{ bytes.Buffer }

// appendJSON adds one element of the JSON list.
func (b *recordBuffer) appendJSON(document any) {
	b.WriteString(",\n")
	encoder := json.NewEncoder(b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(document) // The documents hold only strings and numbers.
	b.Truncate(b.Len() - 1)      // Encode appends a newline.
}

// writeRecords writes and resets buffer. It is safe for concurrent use.
func (c *console) writeRecords(buffer *recordBuffer) error {
	if buffer.Len() == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearProgress()
	if c.isJSON && !c.stdout.hasOutput {
		buffer.Bytes()[0] = '['
	}
	_, err := buffer.WriteTo(c.stdout)
	return err
}

// writeJSONRecord writes one element of the JSON list, or nothing without --json.
func (c *console) writeJSONRecord(document any) error {
	if !c.isJSON {
		return nil
	}
	var buffer recordBuffer
	buffer.appendJSON(document)
	return c.writeRecords(&buffer)
}

// finishRecords closes the JSON list that writeRecords began, and returns err, the result of the
// command. A command that failed before its first record prints an error document instead.
func (c *console) finishRecords(err error) error {
	end := "[]\n"
	if c.stdout.hasOutput {
		end = "\n]\n"
	} else if err != nil || c.failure != nil {
		return err
	}
	if c.isJSON {
		if _, writeError := fmt.Fprint(c.stdout, end); err == nil {
			return writeError
		}
	}
	return err
}
