# R8 reads this file from the jar. Protobuf's lite runtime finds a message's fields by their names,
# so they must be neither renamed nor removed.
-keepclassmembers class io.viewq.protocol.wire.** extends com.google.protobuf.GeneratedMessageLite {
  <fields>;
}
