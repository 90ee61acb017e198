# The Java client beside another protobuf runtime

Topic: Tools

**Problem.** The client brought `protobuf-javalite`. That has classes of the same names as `protobuf-java`, which gRPC brings, and no build tool knows that the two are alternatives.
With the lite jar first on the class path, the program's own messages broke.

| option | outcome |
|---|---|
| Shade the runtime | It would fit every version. But `ByteString` is part of the API: a program that sets a payload on `NewTask` imports it, and would no longer compile |
| Tell users to exclude the lite jar | The default stays broken |
| Depend on `protobuf-java`, and keep the lite messages | Chosen. The full runtime contains the lite one, and the build picks one version. The API is unchanged |

**The messages must then run on the user's version.** Code from protoc 4.36 calls `Internal.throwCannotGetNumberOfUnrecognized`, which old runtimes lack. Code from 3.25.5 compiles against 3.11.4 and 4.36.2.

**Wrong guess: that compiling proves it.** On 3.11.4 the first message threw `ArrayIndexOutOfBoundsException`, most likely because that runtime knows no `optional` fields in proto3.
The client's 187 quick tests then gave the same results on 3.12.4, 3.21.12 and the lite 3.25.5. `OtherProtobufTest` keeps a part of that.

**Cost.** An Android app that already has the lite runtime needs one exclusion, where before a server with gRPC did. The node's speed on the full runtime was not measured again.
