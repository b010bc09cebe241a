package snapshot

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"
)

func TestManifestRefusesUnsafeFiles(t *testing.T) {
	for _, files := range [][]File{
		nil, {{Name: "", Size: 1}}, {{Name: "..", Size: 1}}, {{Name: "../state.0", Size: 1}}, {{Name: "a/../../b", Size: 1}}, {{Name: "/absolute", Size: 1}}, {{Name: "a//b", Size: 1}},
		{{Name: `a\b`, Size: 1}}, {{Name: "a\x00", Size: 1}}, {{Name: "a\n", Size: 1}}, {{Name: "a/", Size: 1}}, {{Name: "negative", Size: -1}}, {{Name: "huge", Size: 1 << 62}}, {{Name: "twice", Size: 1}, {Name: "twice", Size: 1}},
	} {
		if (Manifest{SessionID: "id", Files: files}).validate() == nil {
			t.Errorf("manifest with files=%+v is valid", files)
		}
	}
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"session_id":"A","checkpoint":{"gtid_set":"1:1-9","hash":"7"},"files":[{"name":"records/000001.sst","size":3}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var manifest Manifest
		if json.Unmarshal(encoded, &manifest) != nil || manifest.validate() != nil {
			return
		}
		for _, file := range manifest.Files {
			if !filepath.IsLocal(file.Name) || filepath.Clean(file.Name) != file.Name || file.Name == "." {
				t.Fatalf("file name=%q is valid", file.Name)
			}
		}
	})
}

func FuzzReadChunk(f *testing.F) {
	valid := append(make([]byte, chunkHeaderSize), "contents"...)
	sealChunk(valid, 7)
	f.Add(valid, int64(7))
	f.Add(valid, int64(8))
	f.Fuzz(func(t *testing.T, encoded []byte, offset int64) {
		data, err := readChunk(bytes.NewReader(encoded), offset, make([]byte, 64))
		if err != nil {
			return
		}
		resealed := append(make([]byte, chunkHeaderSize), data...)
		if sealChunk(resealed, offset); len(data) == 0 || !bytes.HasPrefix(encoded, resealed) {
			t.Fatalf("chunk=%x is valid at offset=%d", encoded, offset)
		}
	})
}
