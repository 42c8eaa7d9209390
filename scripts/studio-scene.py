"""Run by Blender, for scripts/studio: saves FOLDER/shot.blend, a tiny animation of textured cubes."""

import sys

import bpy

folder, frames = sys.argv[-2], int(sys.argv[-1])
scene = bpy.context.scene
bpy.data.objects.remove(bpy.data.objects["Cube"])

for place, name in enumerate(["0.tx", "1.exr", "2.png"]):
    bpy.ops.mesh.primitive_cube_add(size=1.6, location=(0, 2.2 * (place - 1), 0))
    cube = bpy.context.object
    material = bpy.data.materials.new(name)
    material.use_nodes = True
    nodes = material.node_tree.nodes
    texture = nodes.new("ShaderNodeTexImage")
    texture.image = bpy.data.images.load(f"{folder}/textures/{name}")
    # A texture that fails to load would be the same pink everywhere, and so go unnoticed.
    assert tuple(texture.image.size) == (1024, 1024), name
    base_colour = nodes["Principled BSDF"].inputs["Base Color"]
    material.node_tree.links.new(texture.outputs["Color"], base_colour)
    cube.data.materials.append(material)
    cube.driver_add("rotation_euler", 2).driver.expression = f"frame * {place + 1} / 20"

scene.frame_end = frames
scene.render.engine = "CYCLES"
scene.cycles.samples = 8
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 160, 90
scene.render.image_settings.file_format = "OPEN_EXR"
scene.render.filepath = "//frames/"
# How a farm shares one animation with no queue: each takes the next frame that has no file.
scene.render.use_placeholder = True
scene.render.use_overwrite = False

bpy.ops.wm.save_as_mainfile(filepath=f"{folder}/shot.blend")
# So that each node reads the textures through its own mount.
bpy.ops.file.make_paths_relative()
assert all(image.filepath.startswith("//") for image in bpy.data.images if image.filepath)
bpy.ops.wm.save_mainfile()
