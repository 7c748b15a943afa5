package client

import pb "github.com/mulberry-render-works/rangefs/proto"

// FieldGrowOnly makes [FieldSize] keep a size that is already larger, as write(2) does.
const FieldGrowOnly = Field(pb.AttributeField_ATTRIBUTE_FIELD_GROW_ONLY)
