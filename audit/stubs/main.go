// Command stubs writes the Go messages for ../proto into pb/, with no need for protoc.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/pluginpb"
)

func main() {
	names, err := filepath.Glob("../proto/quorumline/v1/*.proto")
	must(err)
	var mappings []string
	for i, path := range names {
		names[i] = strings.TrimPrefix(path, "../proto/")
		mappings = append(mappings, "M"+names[i]+"=quorumline/audit/pb")
	}
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{ImportPaths: []string{"../proto"}}}
	files, err := compiler.Compile(context.Background(), names...)
	must(err)

	request := &pluginpb.CodeGeneratorRequest{FileToGenerate: names, Parameter: proto.String(strings.Join(mappings, ","))}
	added := map[string]bool{}
	var add func(protoreflect.FileDescriptor)
	add = func(file protoreflect.FileDescriptor) {
		if added[file.Path()] {
			return
		}
		added[file.Path()] = true
		for i := range file.Imports().Len() {
			add(file.Imports().Get(i).FileDescriptor)
		}
		request.ProtoFile = append(request.ProtoFile, protodesc.ToFileDescriptorProto(file))
	}
	for _, file := range files {
		add(file)
	}
	plugin, err := protogen.Options{}.New(request)
	must(err)
	for _, file := range plugin.Files {
		internal_gengo.GenerateFile(plugin, file)
	}
	must(os.RemoveAll("pb"))
	must(os.Mkdir("pb", 0o755))
	for _, file := range plugin.Response().File {
		must(os.WriteFile(filepath.Join("pb", filepath.Base(file.GetName())), []byte(file.GetContent()), 0o644))
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
