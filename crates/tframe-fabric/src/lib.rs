//! Models of NICs, switches and middleboxes for testing tframe.
